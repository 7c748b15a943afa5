package health

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestDiagnose(t *testing.T) {
	buildServers := func(liveCount, downCount int) (servers []*pb.ServerInfo) {
		for index := range liveCount + downCount {
			servers = append(servers, &pb.ServerInfo{Name: fmt.Sprint("s", index), IsLive: index < liveCount})
		}
		return servers
	}
	drained := &pb.ServerInfo{Name: "drained", State: pb.ServerState_SERVER_STATE_DRAINING}
	for _, test := range []struct {
		status   *pb.ClusterStatus
		servers  []*pb.ServerInfo
		expected Level
		summary  string
	}{
		{&pb.ClusterStatus{}, append(buildServers(3, 0), drained), LevelHealthy, ""},
		{&pb.ClusterStatus{}, nil, LevelUnavailable, "No server"},
		{&pb.ClusterStatus{}, buildServers(2, 0), LevelDegraded, "needs three"},
		{&pb.ClusterStatus{}, buildServers(3, 10), LevelDegraded, "10 of 13 (s3, s4, s5, s6, s7, s8, s9, s10 and 2 more)"},
		{&pb.ClusterStatus{Managers: []*pb.ManagerInfo{{Name: "m"}}}, buildServers(3, 0), LevelDegraded, "Managers down: 1 of 1 (m)"},
		{&pb.ClusterStatus{Managers: []*pb.ManagerInfo{{Name: "m", IsLive: true}}}, buildServers(3, 0), LevelDegraded, "do not vote yet: 1 of 1 (m)"},
		{&pb.ClusterStatus{Managers: slices.Repeat([]*pb.ManagerInfo{{IsLive: true, IsVoter: true}}, 2)}, buildServers(3, 0), LevelDegraded, "needs both"},
		{&pb.ClusterStatus{UnderReplicatedPartitionCount: 4}, buildServers(3, 0), LevelDegraded, "too few live replicas: 4"},
		{&pb.ClusterStatus{UnavailablePartitionCount: 2, UnavailableFileSystems: []string{"show1"}}, buildServers(1, 2), LevelUnavailable, "without a leader: 2 (show1)"},
	} {
		test.status.ServerCount = uint64(len(test.servers))
		level, problems := Diagnose(test.status, test.servers, "")
		require.Equal(t, test.expected, level, test.summary)
		if test.summary == "" {
			require.Empty(t, problems)
		} else {
			require.Contains(t, problems[0].Summary, test.summary)
			require.NotEmpty(t, problems[0].Action)
			require.NotContains(t, problems[0].Action, "None")
		}
	}
}

func TestEveryUnavailableFileSystemIsNamed(t *testing.T) {
	names := []string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j"}
	_, problems := Diagnose(&pb.ClusterStatus{UnavailablePartitionCount: 10, UnavailableFileSystems: names}, nil, "")
	require.Contains(t, problems[0].Summary, "(a, b, c, d, e, f, g, h, i, j)")
}

func TestSuggestedCommands(t *testing.T) {
	live := slices.Repeat([]*pb.ServerInfo{{Name: "live", IsLive: true}}, 3)
	newOutage := func(partition *pb.UnavailablePartition) *pb.ClusterStatus {
		partition.FileSystemName, partition.Id, partition.DownServers = "show", 7, []string{"a"}
		return &pb.ClusterStatus{UnavailablePartitionCount: 1, UnavailablePartitions: []*pb.UnavailablePartition{partition}, UnavailableFileSystems: []string{"show"},
			UncheckedPartitionCount: 1, UncheckedFileSystems: []string{"show"}}
	}
	needed := &pb.ServerInfo{Name: "a", HasUnavailablePartition: true}
	for name, test := range map[string]struct {
		status              *pb.ClusterStatus
		servers             []*pb.ServerInfo
		confirmationCommand string
		expected            []string
	}{
		"removal with three targets": {&pb.ClusterStatus{}, append(live[:3:3], &pb.ServerInfo{Name: "it's $x"}), "", []string{`rangefs server remove 'it'\''s $x'`}},
		"no removal with two":        {&pb.ClusterStatus{}, append(live[:2:2], &pb.ServerInfo{Name: "a"}, &pb.ServerInfo{IsLive: true, IsDiskFull: true}), "", nil},
		"live majority":              {newOutage(&pb.UnavailablePartition{HasLiveMajority: true}), append(live[:3:3], needed), "", nil},
		"rebooted majority":          {newOutage(&pb.UnavailablePartition{HasLiveMajority: true}), append(live[:3:3], needed), "confirm", []string{"confirm"}},
		"stalled majority":           {newOutage(&pb.UnavailablePartition{}), []*pb.ServerInfo{{Name: "a", IsStalled: true}}, "", nil},
		"lost majority": {newOutage(&pb.UnavailablePartition{}), append(live[:3:3], needed), "confirm",
			[]string{"rangefs partition recover show 7 --erased-servers a --accept-data-loss"}},
		"interrupted recovery": {newOutage(&pb.UnavailablePartition{HasLiveMajority: true, HasUnfinishedRecovery: true}), live, "",
			[]string{"rangefs partition recover show 7 --stopped-servers a --accept-data-loss"}},
	} {
		_, problems := Diagnose(test.status, test.servers, test.confirmationCommand)
		var commands []string
		for _, problem := range problems {
			if problem.Command != "" {
				commands = append(commands, problem.Command)
			}
		}
		require.Equal(t, test.expected, commands, name)
	}
}
