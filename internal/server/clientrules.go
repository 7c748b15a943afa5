package server

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mulberry-render-works/rangefs/internal/protocol/clientrule"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The limits and blocks of hosts are part of each partition's replicated state, so a replica that can answer has them.
// See journal/client-control.md.

// isForwarded reports whether a follower has sent the request for a client. A client has no store, whatever its certificate.
func (e *exchange) isForwarded() bool {
	peer := e.conn.Peer()
	return peer.StoreID != 0 && peer.Role.IsDaemon()
}

// getHost returns the host of the client. It is empty if a follower that has not learned cluster version 3 forwarded the request.
func (e *exchange) getHost() string {
	if e.isForwarded() {
		return e.request.OriginHost
	}
	return e.conn.Peer().Host
}

// appendOriginHost sets Request.OriginHost in a copy of an encoded request. Of several values the last one counts.
func appendOriginHost(payload []byte, host string) []byte {
	const originHostField = 90
	return protowire.AppendString(protowire.AppendTag(slices.Clip(payload), originHostField, protowire.BytesType), host)
}

// checkHost reports whether rules, which may be nil, allow the request, and sets the response if not.
func (e *exchange) checkHost(rules *pb.ClientRules) bool {
	if len(rules.GetRules()) == 0 {
		return true
	}
	switch rule := clientrule.Find(rules, e.getHost()); {
	case e.getHost() == "":
		e.resetResponse()
		e.response.Status, e.response.Message = pb.Status_STATUS_RETRY, "the server that forwarded the request has not stated the client's host"
	case rule.GetIsBlocked():
		// Clients of every release take this status as final, and show its message.
		e.resetResponse()
		e.response.Status, e.response.ClientRule = pb.Status_STATUS_INVALID, rule
		e.response.Message = fmt.Sprintf("an administrator has blocked host %s; 'rangefs client unblock %[1]s' ends that", rule.Host)
		e.server.blockedCount.Add(1)
	default:
		return true
	}
	return false
}

// passFence is checkHost for a request that will be proposed with e.session. Its commands apply only until the next block.
func (e *exchange) passFence() bool {
	rules := e.replica.getStatus().clientRules
	e.session.FenceVersion = rules.GetFenceVersion()
	return e.checkHost(rules)
}

// applyRules refuses a read or a mutation, delays it or submits it to the scheduler, by the rule of its host.
func (e *exchange) applyRules(rules *pb.ClientRules) {
	switch rule := clientrule.Find(rules, e.getHost()); {
	case !e.checkHost(rules):
		e.reply()
	case rule.GetRequestsPerSecond() == 0:
		e.submit()
	default:
		// Half of the memory for large requests is kept from those that wait here.
		a := e.server.admission
		e.limit = rule
		e.server.limits.Submit(e, rule, max(countMutations(e.request.Mutations), 1), e.largeSize == 0 || a.largeBytes.Load() <= a.maxLargeBytes/2)
	}
}

// Admit implements ratelimit.Job.
func (e *exchange) Admit(isDelayed bool) {
	if isDelayed {
		e.server.delayedCount.Add(1)
	} else {
		e.limit = nil
	}
	e.submit()
}

// Reject implements ratelimit.Job.
func (e *exchange) Reject() {
	e.server.rejectedCount.Add(1)
	e.resetResponse()
	e.response.Status, e.response.LimitDebtNanoseconds = pb.Status_STATUS_OVERLOADED, int64(e.server.limits.GetDebt(e.limit.Host))
	e.response.Message = fmt.Sprintf("an administrator has limited host %s to %d requests per second", e.limit.Host, e.limit.RequestsPerSecond)
	e.reply()
}

// countMutations returns the length of Request.Mutations, up to its first malformed element.
func countMutations(encoded []byte) (count int) {
	for ; ; count++ {
		_, size := protowire.ConsumeBytes(encoded)
		if size < 0 {
			return count
		}
		encoded = encoded[size:]
	}
}

// listClientHosts returns ServerActivity.Hosts.
func (s *server) listClientHosts() (hosts []*pb.ClientHost) {
	byHost := map[string]*pb.ClientHost{}
	for _, peer := range s.node.Server.ListMarkedPeers() {
		host := byHost[peer.Host]
		if host == nil {
			host = &pb.ClientHost{Host: peer.Host}
			byHost[peer.Host], hosts = host, append(hosts, host)
		}
		if !slices.Contains(host.Versions, peer.Version) {
			host.Versions = append(host.Versions, peer.Version)
		}
	}
	return hosts
}
