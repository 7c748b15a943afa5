// Package memorynetwork is an in-memory model of TCP with fault injection. It starts no long-lived
// goroutines and blocks only in ways that testing/synctest recognizes.
//
// As with TCP, a connection never loses or reorders bytes. Data that is sent into a cut link arrives at
// the first retransmission after the link heals, and retransmissions back off exponentially.
package memorynetwork

import (
	"math/rand/v2"
	"sync"
	"time"
)

// Network is a set of hosts and the links between them. Hosts are named by the caller; a host may
// listen on any address. Without SetDelay, delivery takes no time.
type Network struct {
	// mutex guards everything in the network.
	mutex  sync.Mutex
	random *rand.Rand
	delay  delayRange
	links  map[linkKey]*link
	// hosts has the latest run of each host.
	hosts     map[string]*Host
	isolated  map[string]bool
	listeners map[string]*listener
	// addressOwners has the name of the host that last listened on each address.
	addressOwners map[string]string
	// conns has the open ends of connections, and closed ends with undelivered output.
	conns    map[*conn]struct{}
	lastPort int
}

type linkKey struct{ from, to string }

// link is one direction between two hosts.
type link struct {
	delay        *delayRange // nil: the network's
	isCut        bool
	stalledUntil time.Time
}

type delayRange struct{ minimum, maximum time.Duration }

// New returns a network whose delays are drawn from seed.
func New(seed uint64) *Network {
	return &Network{
		random:        rand.New(rand.NewPCG(seed, 0)),
		links:         map[linkKey]*link{},
		hosts:         map[string]*Host{},
		isolated:      map[string]bool{},
		listeners:     map[string]*listener{},
		addressOwners: map[string]string{},
		conns:         map[*conn]struct{}{},
		lastPort:      firstEphemeralPort,
	}
}

// Host returns the host called name. After a crash it starts a new run of that host; the *Host of the
// crashed run stays unusable.
func (n *Network) Host(name string) (host *Host) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previous := n.hosts[name]
	if previous != nil && !previous.isCrashed {
		return previous
	}
	host = &Host{network: n, name: name}
	host.changed.L = &n.mutex
	n.hosts[name] = host
	if previous != nil {
		n.applyChanges()
	}
	return host
}

// SetDelay makes each write take a uniformly distributed time to arrive.
func (n *Network) SetDelay(minimum, maximum time.Duration) {
	n.change(func() { n.delay = delayRange{minimum, maximum} })
}

// SetLinkDelay overrides SetDelay for one direction between two hosts.
func (n *Network) SetLinkDelay(from, to string, minimum, maximum time.Duration) {
	n.change(func() { n.getLink(from, to).delay = &delayRange{minimum, maximum} })
}

// Stall delays what from sends to to during the next duration until the end of that time.
func (n *Network) Stall(from, to string, duration time.Duration) {
	n.change(func() { n.getLink(from, to).stalledUntil = time.Now().Add(duration) })
}

// CutOneWay drops what from sends to to. The other direction of existing connections keeps working;
// dials fail in both.
func (n *Network) CutOneWay(from, to string) {
	n.change(func() { n.getLink(from, to).isCut = true })
}

// Cut drops both directions between two hosts.
func (n *Network) Cut(first, second string) {
	n.change(func() { n.getLink(first, second).isCut, n.getLink(second, first).isCut = true, true })
}

// Heal ends the cuts between two hosts. It does not end Isolate.
func (n *Network) Heal(first, second string) {
	n.change(func() { n.getLink(first, second).isCut, n.getLink(second, first).isCut = false, false })
}

// Isolate cuts a host off from all others, including later ones, until Rejoin or HealAll.
func (n *Network) Isolate(name string) { n.change(func() { n.isolated[name] = true }) }

// Rejoin ends Isolate.
func (n *Network) Rejoin(name string) { n.change(func() { delete(n.isolated, name) }) }

// HealAll ends every cut and isolation.
func (n *Network) HealAll() {
	n.change(func() {
		clear(n.isolated)
		for _, link := range n.links {
			link.isCut = false
		}
	})
}

// ResetConnections makes both ends of every connection between two hosts fail at once with ECONNRESET.
func (n *Network) ResetConnections(first, second string) {
	n.change(func() {
		for c := range n.conns {
			if c.host.name == first && c.peer.host.name == second || c.host.name == second && c.peer.host.name == first {
				c.abort(errReset)
			}
		}
	})
}

// Crash models the death of a process: its connections are reset, and dials to it are refused.
func (n *Network) Crash(name string) { n.crashHost(name, false) }

// CrashSilently models a power loss: peers get no response until Host starts a new run, which resets
// their old connections when they send.
func (n *Network) CrashSilently(name string) { n.crashHost(name, true) }

func (n *Network) crashHost(name string, isSilent bool) {
	n.change(func() {
		host := n.hosts[name]
		if host == nil || host.isCrashed {
			return
		}
		host.isCrashed, host.isSilent, host.isPaused = true, isSilent, false
		for _, l := range n.listeners {
			if l.host == host {
				l.closeLocked()
			}
		}
		for c := range n.conns {
			if c.host == host {
				c.crash(isSilent)
			}
		}
	})
}

// Pause models SIGSTOP at the network: until Resume, the host's reads, accepts and dials block and its
// writes are not sent. Its kernel still accepts connections and data. Its goroutines and timers run on.
func (n *Network) Pause(name string) { n.setPaused(name, true) }

// Resume ends Pause.
func (n *Network) Resume(name string) { n.setPaused(name, false) }

func (n *Network) setPaused(name string, isPaused bool) {
	n.change(func() {
		if host := n.hosts[name]; host != nil && !host.isCrashed {
			host.isPaused = isPaused
		}
	})
}

func (n *Network) change(update func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update()
	n.applyChanges()
}

// applyChanges sends what has become deliverable and wakes every waiter.
func (n *Network) applyChanges() {
	for c := range n.conns {
		c.transmit()
		c.changed.Broadcast()
	}
	for _, host := range n.hosts {
		host.changed.Broadcast()
	}
}

func (n *Network) getLink(from, to string) *link {
	key := linkKey{from, to}
	if n.links[key] == nil {
		n.links[key] = &link{}
	}
	return n.links[key]
}

// isReachable reports whether the kernel of to receives what from sends.
func (n *Network) isReachable(from, to string) bool {
	if host := n.hosts[to]; host != nil && host.isSilent {
		return false
	}
	return !n.getLink(from, to).isCut && (from == to || !n.isolated[from] && !n.isolated[to])
}

// getArrivalTime draws the time at which a packet that is sent at sendTime arrives.
func (n *Network) getArrivalTime(from, to string, sendTime time.Time) time.Time {
	link, delay := n.getLink(from, to), n.delay
	if link.delay != nil {
		delay = *link.delay
	}
	duration := delay.minimum
	if delay.maximum > delay.minimum {
		duration += time.Duration(n.random.Int64N(int64(delay.maximum-delay.minimum) + 1))
	}
	return getLaterTime(sendTime, link.stalledUntil).Add(duration)
}

func getLaterTime(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}

// waitUntil waits on condition until it is signalled, or until the earliest of the non-zero times.
func waitUntil(condition *sync.Cond, times ...time.Time) {
	var earliest time.Time
	for _, candidate := range times {
		if !candidate.IsZero() && (earliest.IsZero() || candidate.Before(earliest)) {
			earliest = candidate
		}
	}
	if !earliest.IsZero() {
		defer time.AfterFunc(time.Until(earliest), func() { broadcastLocked(condition) }).Stop()
	}
	condition.Wait()
}

// broadcastLocked takes the lock of condition, so that it cannot run before a waiter has begun to wait.
func broadcastLocked(condition *sync.Cond) {
	condition.L.Lock()
	defer condition.L.Unlock()
	condition.Broadcast()
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }
