package dashboard

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/telemetry"
)

// historyDuration and maxStateAge bound the history at 600 points.
const historyDuration = 15 * time.Minute

// timeoutSlack is how long after its timeout a call of a running process may return.
const timeoutSlack = 250 * time.Millisecond

// poller turns the counters of successive polls into rates and quantiles.
type poller struct {
	cluster Cluster
	// The last complete answer of the managers. The servers in it are still polled while the managers are down.
	status   *pb.ClusterStatus
	servers  []*pb.ServerInfo
	overview *pb.ClusterOverview

	// activities holds the answers of the last poll, by store id.
	activities   map[uint64]*pb.ServerActivity
	activityTime time.Time
	history      []historyPoint
}

func newPoller(cluster Cluster) *poller {
	return &poller{cluster: cluster, status: &pb.ClusterStatus{}, overview: &pb.ClusterOverview{}, history: []historyPoint{}}
}

func (p *poller) poll(ctx context.Context) *stateDocument {
	answers := p.collectAnswers(ctx)
	if answers.isLate {
		answers = p.collectAnswers(ctx)
	}
	managerErr, measurements := answers.managerErr, p.measureServers(answers.activityTime, answers.activities)
	state := &stateDocument{ClusterID: fmt.Sprintf("%016x", p.status.ClusterId), Status: p.status, History: p.history,
		Servers: []serverDocument{}, FileSystems: []fileSystemDocument{}}
	for index, server := range p.servers {
		if managerErr != nil {
			server.IsLive, server.RequestsPerSecond = p.activities[server.StoreId] != nil, measurements[index].requestRate
		}
		state.Servers = append(state.Servers, serverDocument{Name: server.Name, Zone: server.Zone, State: getServerState(server),
			ReplicaCount: server.ReplicaCount, LeaderCount: server.LeaderCount, RequestRate: server.RequestsPerSecond, FsyncP99: measurements[index].fsyncP99})
	}
	for _, summary := range p.overview.FileSystems {
		info := summary.Info
		state.FileSystems = append(state.FileSystems, fileSystemDocument{Name: info.Name, InodeCount: info.InodeCount,
			RequestRate: info.RequestsPerSecond, States: string(summary.States), FillLevels: string(summary.FillLevels)})
	}
	state.Health, state.Problems = health.Diagnose(p.status, p.servers, "")
	if state.AreManagersDown = managerErr != nil; state.AreManagersDown {
		state.Health, state.Problems = health.LevelUnavailable, []health.Problem{{Level: health.LevelUnavailable,
			Summary: fmt.Sprintf("The managers do not answer, so only the charts and the states and rates of the servers are current: %v.", managerErr),
			Action:  "Check that a majority of the managers is running; after a reboot, 'rangefs status' says whom they await. Running clients continue without them."}}
	}
	return state
}

// pollAnswers is what one poll has received besides the fields that pollManagers sets.
type pollAnswers struct {
	managerErr   error
	activityTime time.Time
	// activities is parallel to poller.servers.
	activities []*pb.ServerActivity
	// isLate means that a step has outlasted its timeout, as in a pause of this process. Its answers are then old, and its
	// failures say nothing about the cluster.
	isLate bool
}

func (p *poller) collectAnswers(ctx context.Context) (answers pollAnswers) {
	startTime := time.Now()
	if answers.managerErr = p.pollManagers(ctx); answers.managerErr != nil {
		for _, server := range p.servers {
			// Each may have returned, so each is polled.
			server.IsLive, server.IsStalled, server.IsStarting, server.SlowCause = true, false, false, pb.SlowCause_SLOW_CAUSE_NONE
		}
	}
	answers.activityTime = time.Now()
	answers.activities = p.cluster.CollectActivity(ctx, p.servers, &pb.ActivityRequest{})
	answers.isLate = answers.activityTime.Sub(startTime) > managerTimeout+timeoutSlack || time.Since(answers.activityTime) > admin.ActivityTimeout+timeoutSlack
	return answers
}

func (p *poller) pollManagers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, managerTimeout)
	defer cancel()
	status, err := p.cluster.GetStatus(ctx)
	if err != nil {
		return err
	}
	list, err := p.cluster.ListServers(ctx)
	if err != nil {
		return err
	}
	overview, err := p.cluster.GetOverview(ctx, &pb.OverviewRequest{IncludeRanges: true})
	if err != nil {
		return err
	}
	p.status, p.servers, p.overview = status, list.Servers, overview
	return nil
}

type serverMeasurement struct{ requestRate, fsyncP99 float64 }

// measureServers adds a point to the history. The result is parallel to p.servers.
func (p *poller) measureServers(now time.Time, activities []*pb.ServerActivity) (measurements []serverMeasurement) {
	previousActivities := p.activities
	seconds := now.Sub(p.activityTime).Seconds()
	p.activities, p.activityTime = map[uint64]*pb.ServerActivity{}, now
	measurements = make([]serverMeasurement, len(p.servers))
	point, hasData := historyPoint{Time: now.UnixMilli()}, false
	var reads, mutations, fsyncs telemetry.Buckets
	for index, current := range activities {
		storeID := p.servers[index].StoreId
		previous := previousActivities[storeID]
		if p.activities[storeID] = current; current == nil || previous == nil || current.RunId != previous.RunId {
			continue
		}
		hasData = true
		readRate, mutationRate := float64(current.ReadCount-previous.ReadCount)/seconds, float64(current.MutationCount-previous.MutationCount)/seconds
		point.ReadRate, point.MutationRate = point.ReadRate+readRate, point.MutationRate+mutationRate
		point.RefusedRate += float64(current.RefusedCount-previous.RefusedCount) / seconds
		reads = reads.AddIncrease(current.ReadLatency, previous.ReadLatency)
		mutations = mutations.AddIncrease(current.MutationLatency, previous.MutationLatency)
		serverFsyncs := telemetry.Buckets{}.AddIncrease(current.FsyncLatency, previous.FsyncLatency)
		fsyncs, measurements[index] = fsyncs.AddIncrease(serverFsyncs, nil), serverMeasurement{readRate + mutationRate, serverFsyncs.GetQuantile(0.99).Seconds()}
	}
	point.ReadP50, point.ReadP99 = reads.GetQuantile(0.5).Seconds(), reads.GetQuantile(0.99).Seconds()
	point.MutationP50, point.MutationP99 = mutations.GetQuantile(0.5).Seconds(), mutations.GetQuantile(0.99).Seconds()
	point.FsyncP99 = fsyncs.GetQuantile(0.99).Seconds()
	// The second condition removes the points that a step of the wall clock has put in the future.
	p.history = slices.DeleteFunc(p.history, func(old historyPoint) bool {
		return old.Time < point.Time-historyDuration.Milliseconds() || old.Time >= point.Time
	})
	// The page shows the last point as the current rates, which are zero if every server is down.
	hasAnswer := slices.ContainsFunc(activities, func(activity *pb.ServerActivity) bool { return activity != nil })
	if hasData || len(activities) != 0 && !hasAnswer {
		p.history = append(p.history, point)
	}
	return measurements
}
