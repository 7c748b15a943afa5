package scheduling

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// clientTimeout is what a request states unless a test sets another.
const clientTimeout = 10 * time.Second

// fixture is a Scheduler in virtual time, on a server that finishes its requests in the order of their start.
type fixture struct {
	*Scheduler
	now                         time.Duration
	isBusy, isTickDue           bool
	running                     []*request
	startedCost                 map[*Client]int
	refusedCount, hookCallCount int
	// arrival describes the next requests.
	arrival Arrival
}

type request struct {
	ticket  Ticket
	fixture *fixture
	client  *Client
	cost    int
}

func (r *request) Start() {
	r.fixture.running = append(r.fixture.running, r)
	r.fixture.startedCost[r.client] += r.cost
}

func (r *request) Expire() {
	r.fixture.refusedCount++
	r.fixture.Finish(&r.ticket)
}

func newFixture() *fixture {
	f := &fixture{now: time.Hour, startedCost: map[*Client]int{}, arrival: Arrival{Timeout: clientTimeout}}
	f.Scheduler = New(Config{
		MaxQueuedCount: 4096, IsBusy: func() bool { return f.isBusy },
		RequestDispatch: func() { f.hookCallCount++ }, RequestTick: func() { f.hookCallCount, f.isTickDue = f.hookCallCount+1, true },
	})
	return f
}

func (f *fixture) submit(client *Client, cost, count int) (last Verdict) {
	for range count {
		r := &request{fixture: f, client: client, cost: cost}
		switch last = f.Submit(&r.ticket, r, client, cost, f.arrival, f.now); last {
		case Started:
			r.Start()
		case Refused:
			r.Expire()
		case Queued:
		}
	}
	return last
}

// tick advances the time, and finishes the requests of capacity. With isClosedLoop, their clients send the next.
func (f *fixture) tick(lag time.Duration, capacity int, isClosedLoop bool) {
	for f.now += TickInterval; capacity > 0 && len(f.running) > 0; f.Dispatch(f.now) {
		r := f.running[0]
		f.running, capacity = f.running[1:], capacity-r.cost
		if f.Finish(&r.ticket); isClosedLoop {
			f.submit(r.client, r.cost, 1)
		}
	}
	if f.isTickDue {
		f.isTickDue = false
		f.Tick(f.now, lag)
	}
}

func (f *fixture) getRunningCost() (cost int) {
	for _, r := range f.running {
		cost += r.cost
	}
	return cost
}

func TestRequestsWithinTheSharesNeedNoQueueAndNoAllocation(t *testing.T) {
	f := newFixture()
	client, ticket := new(FileSystem).NewClient(), new(Ticket)
	require.Equal(t, Started, f.submit(client, 1, ClientShare-1))
	require.Zero(t, testing.AllocsPerRun(100, func() {
		if f.Submit(ticket, nil, client, 1, Arrival{}, f.now) != Started {
			t.Fail()
		}
		f.Finish(ticket)
	}))
	require.Zero(t, f.hookCallCount)
}

func TestBulkJobAloneIsNotLimitedByLag(t *testing.T) {
	f := newFixture()
	require.Equal(t, Started, f.submit(new(FileSystem).NewClient(), 1, minBulkWindow))
}

func TestFileSystemsAndThenClientsShareTheWindowByCost(t *testing.T) {
	f := newFixture()
	var first, second FileSystem
	light, alone, small, large := first.NewClient(), first.NewClient(), second.NewClient(), second.NewClient()
	f.submit(light, 1, 1)
	f.submit(alone, 20, 100)
	f.submit(small, 17, 500)
	f.submit(large, 100, 10)
	for range 3000 {
		f.tick(2*maxLag, 1000, true)
		require.LessOrEqual(t, f.getRunningCost(), minWindow+100+1)
	}
	require.Zero(t, f.refusedCount)
	require.InEpsilon(t, f.startedCost[alone], f.startedCost[small]+f.startedCost[large], 0.02)
	require.InEpsilon(t, f.startedCost[small], f.startedCost[large], 0.02)
	require.Equal(t, Started, f.submit(light, 1, 1))
}

func TestWindowFollowsTheLag(t *testing.T) {
	f := newFixture()
	var fileSystem FileSystem
	f.submit(fileSystem.NewClient(), 1, 1)
	f.submit(fileSystem.NewClient(), 1, 2000)
	require.Equal(t, 1+ClientShare+minWindow, f.getRunningCost())
	for range 300 {
		f.tick(0, 100, true)
	}
	require.Equal(t, 2001, f.getRunningCost(), "a bulk job gets the spare capacity")
	for range 50 {
		f.tick(2*maxLag, 100, true)
	}
	require.LessOrEqual(t, f.getRunningCost(), 1+ClientShare+minWindow)
}

// Eight readers list a directory of 1,000 entries 250 times per second, and each listing waits for a follower.
func TestSlowListingsKeepTheirRateUnderConstantLag(t *testing.T) {
	t.Run("punctual ticks", func(t *testing.T) { checkListingRate(t, 15, 1, nil) })
	t.Run("a stolen processor", func(t *testing.T) { checkListingRate(t, 80, 80, nil) })
	for name, chooseClient := range map[string]func(reader *Client) *Client{
		"beside a pipeline in another file system": func(*Client) *Client { return new(FileSystem).NewClient() },
		"beside a pipeline in the same one":        func(reader *Client) *Client { return reader.fileSystem.NewClient() },
		"behind a pipeline of a reader":            func(reader *Client) *Client { return reader },
	} {
		t.Run(name, func(t *testing.T) { checkListingRate(t, 15, 1, chooseClient) })
	}
}

// checkListingRate lets a listing take listingTicks, and runs the server once in serverTicks. The result of choosePipeline,
// if that is set, keeps 100 small requests queued.
func checkListingRate(t *testing.T, listingTicks, serverTicks int, choosePipeline func(reader *Client) *Client) {
	const listingCost, arrivalTicks, tickCount = 85, 4, 4000
	f := newFixture()
	var fileSystem FileSystem
	light, readers := fileSystem.NewClient(), make([]*Client, 8)
	for index := range readers {
		readers[index] = fileSystem.NewClient()
	}
	var pipeline *Client
	if choosePipeline != nil {
		pipeline = choosePipeline(readers[0])
	}
	startTicks, listingCount := map[*request]int{}, 0
	for tick := range tickCount {
		if tick%listingTicks == 0 {
			require.Equal(t, Started, f.submit(light, 1, 1))
			if pipeline != nil {
				f.submit(pipeline, 1, 100-int(pipeline.unstartedCount.Load()))
			}
		}
		if tick%arrivalTicks == 0 {
			f.submit(readers[tick/arrivalTicks%len(readers)], listingCost, 1)
		}
		if (tick+1)%serverTicks != 0 {
			f.now += TickInterval
			continue
		}
		f.tick(4*maxLag, 0, false)
		f.running = slices.DeleteFunc(f.running, func(r *request) bool {
			if _, isKnown := startTicks[r]; !isKnown {
				if startTicks[r] = tick; r.cost == listingCost {
					listingCount++
				}
			}
			isFinished := tick-startTicks[r] >= listingTicks
			if isFinished {
				f.Finish(&r.ticket)
			}
			return isFinished
		})
		f.Dispatch(f.now)
	}
	require.Zero(t, f.refusedCount)
	if require.GreaterOrEqual(t, listingCount, tickCount/arrivalTicks-2); pipeline == nil {
		require.LessOrEqual(t, f.queuedCount, 1)
	}
}

func TestRequestsThatNeverFinishBlockNoOthers(t *testing.T) {
	f := newFixture()
	var fileSystem FileSystem
	f.submit(fileSystem.NewClient(), 1, 1)
	f.submit(fileSystem.NewClient(), 1, 1000)
	for range 6 * maxStalledTicks {
		f.tick(2*maxLag, 0, false)
	}
	require.Equal(t, 1001, f.getRunningCost())
}

func TestManyClientsOfOneFileSystemLeaveRoomForAnother(t *testing.T) {
	f := newFixture()
	var crowded, other FileSystem
	otherClient := other.NewClient()
	f.isBusy = true
	f.submit(otherClient, 1, 1)
	for range 3000 {
		f.submit(crowded.NewClient(), 1, 1)
	}
	for range 1000 {
		f.tick(2*maxLag, 50, true)
		require.LessOrEqual(t, f.getRunningCost(), 1+fileSystemShare+minWindow)
	}
	require.Zero(t, f.refusedCount)
	require.Equal(t, Started, f.submit(otherClient, 1, 1))
	f.isBusy = false
	f.tick(2*maxLag, 0, false)
	require.Equal(t, 3002, f.getRunningCost())
}

func TestQueueIsBoundedInLengthAndDelay(t *testing.T) {
	const maxDelay = 500 * time.Millisecond
	f := newFixture()
	f.arrival.Timeout = 2 * maxDelay
	var fileSystem FileSystem
	f.submit(fileSystem.NewClient(), 1, 1)
	require.Equal(t, Refused, f.submit(fileSystem.NewClient(), 1, 5000))
	require.Equal(t, Queued, f.submit(fileSystem.NewClient(), 1, 2*ClientShare), "another client still has room")
	refusedCount := f.refusedCount
	for range maxDelay/TickInterval - 1 {
		f.tick(2*maxLag, 1, false)
	}
	require.Equal(t, refusedCount, f.refusedCount)
	for range 50 + minWindow + 3*ClientShare { // The running requests finish at one per tick.
		f.tick(2*maxLag, 1, false)
	}
	require.Zero(t, f.getRunningCost())
	require.False(t, f.isTickDue)
}

// submitLate sends a request of a new client of fileSystem that has waited in its socket, and returns that client.
func (f *fixture) submitLate(fileSystem *FileSystem, age time.Duration) *Client {
	client := fileSystem.NewClient()
	f.arrival = Arrival{Age: age, Timeout: clientTimeout, ReadDelay: 2 * maxReadDelay}
	f.submit(client, 1, 1)
	return client
}

func TestBacklogStartsByTheAgeOfItsCalls(t *testing.T) {
	f := newFixture()
	var fileSystem FileSystem
	expected := make([]*Client, 2000)
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(expected)) {
		expected[index] = f.submitLate(&fileSystem, maxFreshAge+time.Duration(len(expected)-index)*time.Millisecond)
	}
	require.Empty(t, f.running)
	for f.isTickDue {
		f.tick(2*maxBatchLag, 0, false)
	}
	require.Len(t, f.running, len(expected))
	for index, r := range f.running {
		require.Same(t, expected[index], r.client, "request %d", index)
	}
	f.arrival = Arrival{}
	require.Equal(t, Started, f.submit(fileSystem.NewClient(), 1, 1), "the throttle has ended")
}

func TestRetryPassesTheYoungerRequestsOfItsClient(t *testing.T) {
	f := newFixture()
	var fileSystem FileSystem
	client := fileSystem.NewClient()
	f.submit(fileSystem.NewClient(), 1, 1)
	f.submit(client, 1, 1000)
	runningCount := len(f.running)
	f.arrival.Age = time.Second
	require.Equal(t, Queued, f.submit(client, 2, 1))
	f.tick(2*maxLag, 3, false)
	require.Equal(t, 2, f.running[runningCount-3].cost)
}

func TestLateSocketsAreReadFasterThanRequestsStart(t *testing.T) {
	f := newFixture()
	var fileSystem FileSystem
	for range 10 * arrivalsPerStart {
		for range minBatchSize {
			f.submitLate(&fileSystem, 0)
		}
		f.tick(0, 0, false)
	}
	require.Len(t, f.running, 10*minBatchSize)
}

func TestRequestsOfOneClientStartTogether(t *testing.T) {
	f := newFixture()
	var fileSystem FileSystem
	first := f.submitLate(&fileSystem, time.Second)
	for range arrivalsPerStart * minBatchSize {
		f.submitLate(&fileSystem, 0)
	}
	f.submit(first, 1, 1)
	f.tick(0, 0, false)
	require.Equal(t, 2, f.startedCost[first])
}

func TestBacklogStarvesNeitherAQuietFileSystemNorTheOldestCalls(t *testing.T) {
	const oldCount = 400
	f := newFixture()
	var crowded, quiet FileSystem
	var others [8]FileSystem
	for range oldCount {
		f.submitLate(&crowded, 5*time.Second)
		for index := range others {
			f.submitLate(&others[index], time.Second)
		}
	}
	quietClient := f.submitLate(&quiet, 0)
	for f.isTickDue {
		f.tick(2*maxBatchLag, 0, false)
	}
	require.Less(t, slices.IndexFunc(f.running, func(r *request) bool { return r.client == quietClient }), 2*quantum*(len(others)+2))
	require.False(t, slices.ContainsFunc(f.running[2*oldCount:], func(r *request) bool { return r.client.fileSystem == &crowded }))
}

// The flood is older and in the same file system, so only its shares may precede the light client.
func TestLightClientPassesAFloodWhileSocketsAreLate(t *testing.T) {
	const floodingCount = 32
	f := newFixture()
	var fileSystem FileSystem
	f.arrival = Arrival{Age: time.Second, Timeout: clientTimeout, ReadDelay: 2 * maxReadDelay}
	for range floodingCount {
		f.submit(fileSystem.NewClient(), 1, 4*ClientShare)
	}
	light := f.submitLate(&fileSystem, 0)
	for f.startedCost[light] == 0 {
		require.True(t, f.isTickDue)
		f.tick(2*maxBatchLag, 0, false)
	}
	require.LessOrEqual(t, slices.IndexFunc(f.running, func(r *request) bool { return r.client == light }), floodingCount*ClientShare)
	require.Zero(t, f.refusedCount)
}

func TestClientWithinItsShareDoesNotWaitForTheBacklogOfOthers(t *testing.T) {
	for name, test := range map[string]struct{ bulk, light Arrival }{
		"backlog at the server":  {Arrival{Timeout: clientTimeout}, Arrival{Timeout: clientTimeout}},
		"backlog in the clients": {Arrival{Age: 5 * time.Second, Timeout: clientTimeout}, Arrival{Timeout: clientTimeout}},
		"no stated timeout":      {Arrival{Timeout: clientTimeout}, Arrival{}},
	} {
		for _, readDelay := range []time.Duration{0, 2 * maxReadDelay} { // The share of the file system limits the starts, or the throttle.
			t.Run(fmt.Sprint(name, ", read delay ", readDelay), func(t *testing.T) {
				const clientCount, lightCount, capacity = 400, 4, 4 * minBatchSize
				f := newFixture()
				var fileSystem FileSystem
				f.isBusy = readDelay == 0
				f.submit(new(FileSystem).NewClient(), 1, 1)
				f.submit(fileSystem.NewClient(), 1, 1)
				f.config.MaxQueuedCount, f.arrival = 1<<20, test.bulk
				f.arrival.ReadDelay = readDelay
				bulkClients := make([]*Client, clientCount)
				for index := range 6 * ClientShare * clientCount {
					if index < clientCount {
						bulkClients[index] = fileSystem.NewClient()
					}
					f.submit(bulkClients[index%clientCount], 1, 1)
				}
				for f.queuedCount > 4*ClientShare*clientCount {
					f.tick(2*maxBatchLag, capacity, false)
				}
				client, queuedCount := fileSystem.NewClient(), f.queuedCount
				f.arrival = test.light
				require.Equal(t, Queued, f.submit(client, 1, lightCount))
				for f.startedCost[client] < lightCount && f.isTickDue {
					f.tick(2*maxBatchLag, capacity, false)
				}
				require.Equal(t, lightCount, f.startedCost[client])
				require.Greater(t, f.queuedCount, queuedCount-4*capacity)
			})
		}
	}
}

// starveClient keeps the server busy with older requests until end.
func (f *fixture) starveClient(fileSystem *FileSystem, end time.Duration, check func()) {
	for f.now < end {
		for f.queuedCount < 3*minBatchSize {
			f.submitLate(fileSystem, time.Minute)
		}
		f.now += 9 * TickInterval
		f.tick(2*maxBatchLag, 2*minBatchSize, false)
		check()
	}
}

// A server that executed requests after their callers' timeouts would, with a long enough backlog, execute no others.
func TestRequestExpiresJustBeforeItsTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{clientTimeout, 4 * time.Second} {
		f := newFixture()
		var fileSystem FileSystem
		client := fileSystem.NewClient()
		f.arrival = Arrival{Age: 2 * maxFreshAge, Timeout: timeout, ReadDelay: 2 * maxReadDelay}
		expiresAt := f.now - f.arrival.ReadDelay + timeout - replyMargin
		f.submit(client, 1, 2*ClientShare)
		f.starveClient(&fileSystem, expiresAt+expiryInterval, func() { require.True(t, f.now >= expiresAt || f.refusedCount == 0) })
		require.Equal(t, 2*ClientShare, f.refusedCount)
		require.Zero(t, client.usedShare.Load())
	}
}

// A client of an earlier release may have a timeout of any length.
func TestRequestWithoutATimeoutExpiresAfterHalfASecond(t *testing.T) {
	f := newFixture()
	var fileSystem FileSystem
	f.submit(fileSystem.NewClient(), 1, 1)
	f.arrival = Arrival{}
	f.submit(fileSystem.NewClient(), 1, 2000)
	expiresAt := f.now + 500*time.Millisecond
	for f.now < expiresAt {
		require.Zero(t, f.refusedCount)
		f.tick(2*maxLag, 1, false)
	}
	require.NotZero(t, f.refusedCount)
	require.Zero(t, f.queuedCount)
}

// Refusals leave a released client a window of two requests, and its calls are never the oldest.
func TestClientsWithoutATimeoutKeepTheirPartOfTheStarts(t *testing.T) {
	const clientCount = 200
	f := newFixture()
	var fileSystem FileSystem
	untimedClients := map[*Client]bool{}
	for range clientCount {
		f.arrival = Arrival{Age: time.Minute, Timeout: clientTimeout, ReadDelay: 2 * maxReadDelay}
		f.submit(fileSystem.NewClient(), 1, ClientShare)
		client := fileSystem.NewClient()
		f.arrival, untimedClients[client] = Arrival{}, true
		f.submit(client, 1, 2)
	}
	for len(f.running) < 2*minBatchSize {
		f.tick(2*maxBatchLag, 0, false)
	}
	timed := slices.DeleteFunc(slices.Clone(f.running), func(r *request) bool { return untimedClients[r.client] })
	require.InDelta(t, 0.4, float64(len(timed))/float64(len(f.running)), 0.1)
	for f.isTickDue {
		f.tick(0, 0, false)
	}
	for index := range classCount {
		require.Zero(t, fileSystem.light[index].clientCount)
	}
}

func TestQueuedRequestsOfAClosedConnectionDoNotStart(t *testing.T) {
	f := newFixture()
	var fileSystem FileSystem
	client, isClosed := fileSystem.NewClient(), false
	client.IsClosed = func() bool { return isClosed }
	f.arrival = Arrival{Timeout: time.Minute, ReadDelay: 2 * maxReadDelay}
	require.Equal(t, Queued, f.submit(client, 1, 1000))
	for isClosed = true; f.isTickDue; {
		f.tick(0, 1000, false)
	}
	require.Equal(t, 1000, f.refusedCount)
	require.Zero(t, client.usedShare.Load()+f.window.used)
}

func TestWaitingClientHasABacklogNoticeWithoutAGap(t *testing.T) {
	f := newFixture()
	var fileSystem FileSystem
	client, noticeCount := fileSystem.NewClient(), 0
	noticeEnd := f.now + noticeInterval + 10*TickInterval
	client.AnnounceBacklog = func(duration time.Duration) { noticeEnd, noticeCount = f.now+duration, noticeCount+1 }
	f.arrival = Arrival{Age: 2 * maxFreshAge, Timeout: clientTimeout, ReadDelay: 2 * maxReadDelay}
	f.submit(client, 1, 1)
	f.starveClient(&fileSystem, f.now+5*time.Second, func() { require.Less(t, f.now, noticeEnd) })
	require.Less(t, noticeCount, 6)
	for f.isTickDue {
		f.tick(0, 0, false)
	}
	require.Empty(t, f.notices.timers)
}

type concurrentRequest struct {
	ticket       Ticket
	scheduler    *Scheduler
	index        int64
	startedCount *atomic.Int64
	ended        *sync.WaitGroup
	t            *testing.T
}

func (r *concurrentRequest) Start() {
	assert.Equal(r.t, r.index, r.startedCount.Add(1))
	go func() {
		r.scheduler.Finish(&r.ticket)
		r.ended.Done()
	}()
}

func (r *concurrentRequest) Expire() { r.t.Error("refused without a tick") }

// There is no tick, so a lost wake-up would leave a request in the queue.
func TestConcurrentRequestsStartOnceAndInOrder(t *testing.T) {
	var s *Scheduler
	s = New(Config{MaxQueuedCount: 1 << 20, IsBusy: func() bool { return true }, RequestTick: func() {},
		RequestDispatch: func() { go s.Dispatch(time.Hour) }})
	var fileSystems [2]FileSystem
	var ended sync.WaitGroup
	for clientIndex := range 128 {
		client, random, startedCount := fileSystems[clientIndex%2].NewClient(), rand.New(rand.NewPCG(1, uint64(clientIndex))), new(atomic.Int64)
		ended.Go(func() {
			for index := range int64(200) {
				r := &concurrentRequest{scheduler: s, index: index + 1, startedCount: startedCount, ended: &ended, t: t}
				if ended.Add(1); s.Submit(&r.ticket, r, client, 1<<random.IntN(6), Arrival{}, time.Hour) == Started {
					r.Start()
				}
			}
		})
	}
	finished := make(chan struct{})
	go func() {
		ended.Wait()
		close(finished)
	}()
	select {
	case <-finished:
	case <-time.After(time.Minute):
		require.FailNow(t, "a request has not started after a minute")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	require.Zero(t, s.window.used+fileSystems[0].usedShare.Load()+fileSystems[1].usedShare.Load())
}
