package simulation

import (
	"time"
)

func (f *fault) isolateHost() {
	host := drawElement(f.random, f.listHosts()...)
	f.record("host", host)
	f.cluster.Network.Isolate(host)
	time.Sleep(f.duration)
	f.cluster.Network.Rejoin(host)
}

type link struct{ from, to string }

// cutUntilEnd cuts links, in one direction or in both, for the duration of the fault.
func (f *fault) cutUntilEnd(links []link) {
	isOneWay := f.random.IntN(3) == 0
	isReversed := f.random.IntN(2) == 0
	f.record("links", links, "is_one_way", isOneWay, "is_reversed", isReversed)
	for _, cut := range links {
		if !isOneWay || !isReversed {
			f.cluster.Network.CutOneWay(cut.from, cut.to)
		}
		if !isOneWay || isReversed {
			f.cluster.Network.CutOneWay(cut.to, cut.from)
		}
	}
	time.Sleep(f.duration)
	for _, cut := range links {
		f.cluster.Network.Heal(cut.from, cut.to)
	}
}

// isolateFromPeers leaves a node, and sometimes one client, on the minority side, where that client can still
// reach a deposed leader.
func (f *fault) isolateFromPeers() {
	isolated := f.acquireNode().Name
	var links []link
	stranded := drawElement(f.random, "", drawElement(f.random, f.clients...).host)
	for _, node := range f.listNodes(f.cluster.Nodes()) {
		if node.Name != isolated {
			links = append(links, link{isolated, node.Name})
			if stranded != "" {
				links = append(links, link{stranded, node.Name})
			}
		}
	}
	f.cutUntilEnd(links)
}

func (f *fault) partitionNetwork() {
	var sides [2][]string
	for _, host := range f.listHosts() {
		side := f.random.IntN(2)
		sides[side] = append(sides[side], host)
	}
	var links []link
	for _, from := range sides[0] {
		for _, to := range sides[1] {
			links = append(links, link{from, to})
		}
	}
	f.cutUntilEnd(links)
}

func (f *fault) drawLink() link {
	hosts := f.listHosts()
	for {
		if drawn := (link{drawElement(f.random, hosts...), drawElement(f.random, f.cluster.Servers()...).Name}); drawn.from != drawn.to {
			return drawn
		}
	}
}

// cutLinks makes connectivity intransitive.
func (f *fault) cutLinks() {
	links := make([]link, 1+f.random.IntN(8))
	for index := range links {
		links[index] = f.drawLink()
	}
	f.cutUntilEnd(links)
}

func (f *fault) resetConnections() {
	f.record()
	for deadline := time.Now().Add(f.duration); time.Now().Before(deadline); f.waitForBurst() {
		for range 4 {
			reset := f.drawLink()
			f.cluster.Network.ResetConnections(reset.from, reset.to)
		}
	}
}

// delayHeartbeats leaves the managers with old reports from one server or from all.
func (f *fault) delayHeartbeats() {
	f.duration = drawDuration(f.random, time.Second, 10*time.Second)
	servers := f.cluster.Servers()
	if index := f.random.IntN(2 * len(servers)); index < len(servers) {
		servers = servers[index : index+1]
	}
	f.record("first_server", servers[0].Name, "server_count", len(servers))
	for _, server := range servers {
		for _, manager := range f.cluster.Managers() {
			f.cluster.Network.Stall(server.Name, manager.Name, f.duration)
		}
	}
	time.Sleep(f.duration)
}

func (f *fault) applyFrameRule(hosts []string, rule frameRule) {
	f.record("receivers", hosts, "rule", rule)
	for _, host := range hosts {
		f.frames.setRule(host, &rule)
	}
	time.Sleep(f.duration)
	for _, host := range hosts {
		f.frames.setRule(host, nil)
	}
}

func (f *fault) disturbFrames() {
	drawProbability := func() float64 { return drawElement(f.random, 0, 0.01, 0.05, 0.25) }
	hosts := f.listHosts()
	if f.random.IntN(3) == 0 {
		hosts = []string{drawElement(f.random, hosts...)}
	}
	calls := []byte{frameRequest, frameReply, framePush}
	f.applyFrameRule(hosts, frameRule{
		kinds: drawElement(f.random, calls, []byte{frameData}, append(calls, frameData)),
		drop:  drawProbability(), duplicate: drawProbability(), delay: drawProbability(),
		maxDelay: drawElement(f.random, 20*time.Millisecond, 500*time.Millisecond, 5*time.Second),
	})
}

func (f *fault) duplicateRequests() {
	f.applyFrameRule(f.listHosts(), frameRule{kinds: []byte{frameRequest}, duplicate: 0.2, maxDelay: 500 * time.Millisecond})
}

// reorderPeerCalls lets revocations, registrations and their replies overtake each other, within their timeouts.
func (f *fault) reorderPeerCalls() {
	var hosts []string
	for _, node := range f.listNodes(f.cluster.Servers()) {
		hosts = append(hosts, node.Name)
	}
	f.applyFrameRule(hosts, frameRule{kinds: []byte{frameRequest, frameReply}, delay: 0.3, maxDelay: 200 * time.Millisecond})
}

// expireSessions hides every reply from a client for longer than a partition keeps its results, while that
// client keeps retrying.
func (f *fault) expireSessions() {
	f.duration = 100 * time.Second
	host := f.acquireClient().host
	f.record()
	f.frames.setRule(host, &frameRule{kinds: []byte{frameReply}, drop: 1, maxDelay: time.Millisecond})
	time.Sleep(f.scenario.BurstInterval)
	f.frames.setRule(host, nil)
	f.cluster.Network.Isolate(host)
	defer f.blockAllCalls()()
	time.Sleep(f.duration)
	f.cluster.Network.Rejoin(host)
}
