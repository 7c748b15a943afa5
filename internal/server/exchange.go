package server

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/server/scheduling"
	"github.com/mulberry-render-works/rangefs/internal/server/transaction"
	"github.com/mulberry-render-works/rangefs/internal/telemetry"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// maxRequestSize bounds a request of a client. The largest valid one has a value of 64 KiB and 65,536 groups.
const maxRequestSize = 512 << 10

// exchange is one request and its response. Its messages keep their buffers between uses.
type exchange struct {
	server    *server
	conn      *rpc.ServerConn
	requestID uint64
	replica   *replica
	trace     telemetry.Trace
	// largeSize is the size of the request if it counts toward maxLargeRequestBytes, and otherwise zero.
	largeSize int64
	// proposals, if set, has the commands of the request. proposalCount of them count toward admission.proposalCount.
	proposals     *proposalSet
	proposalCount int64
	// barrierIndex is the applied index when a read passed its barrier.
	barrierIndex uint64
	// unconfirmedTerm is that of the response.
	unconfirmedTerm uint64
	// isOnFollower is set for a read that a follower has accepted. pathIndex then locates its edges in its batch.
	isOnFollower bool
	pathIndex    int
	// flow is zero unless the request is scheduled. size is that of its encoding.
	flow       clientFlow
	ticket     scheduling.Ticket
	isRead     bool
	size, cost int
	readDelay  time.Duration
	// limit is the rule that has delayed or refused the request, or nil.
	limit *pb.ClientRule
	// valueBuffer, if set, is the pool's element that backs response.Value.
	valueBuffer *[]byte

	request     pb.Request
	credentials pb.Credentials
	read        pb.Read
	response    pb.Response
	view        partition.View
	path        pathCheck
	// handleBarrier is onReadBarrier, bound once so that a read allocates nothing.
	handleBarrier func(error)
	// edgeStorage and nameStorage back request.Edges and read.Path of the usual sizes, so that they load with the exchange.
	edgeStorage [256]byte
	nameStorage [96]byte
	// A read does not touch the remaining fields.
	session  pb.Session
	mutation pb.Mutation
}

func (s *server) newExchange(conn *rpc.ServerConn, requestID uint64) *exchange {
	e := s.exchanges.get()
	if e.prefetchForArrival(conn); e.server == nil {
		e.request.Edges, e.read.Path = e.edgeStorage[:0], e.nameStorage[:0]
	}
	e.server, e.conn, e.requestID, e.replica = s, conn, requestID, nil
	s.recorder.Begin(&e.trace)
	e.request.RouteVersion, e.unconfirmedTerm = 0, 0
	e.resetResponse()
	return e
}

func (e *exchange) resetResponse() {
	e.response = pb.Response{Attributes: e.response.Attributes[:0], Value: e.response.Value[:0]}
}

// acceptOnReplica decodes a request for a partition that this server hosts. Otherwise it replies and returns nil.
func (s *server) acceptOnReplica(conn *rpc.ServerConn, requestID uint64, payload []byte, isRead bool) *exchange {
	e := s.newExchange(conn, requestID)
	if err := e.decode(payload, isRead); err != nil {
		e.refuse(pb.Status_STATUS_INVALID, "malformed request: "+err.Error())
		return nil
	}
	target := s.getReplica(e.request.PartitionId)
	switch {
	case target == nil || target.isDeletionPending.Load():
		e.refuse(pb.Status_STATUS_NO_REPLICA, "")
	case target.fileSystem.id != e.request.FileSystemId || !conn.Peer().CanAccessFileSystem(target.fileSystem.name):
		e.refuse(pb.Status_STATUS_INVALID, fmt.Sprintf(
			"partition %d is not part of file system %d, or the certificate does not cover it", e.request.PartitionId, e.request.FileSystemId))
	case !isRead && e.lacksAdministrator():
		e.refuse(pb.Status_STATUS_INVALID, "permission denied: a change of a snapshot or a hold needs a certificate with the role admin")
	default:
		e.replica = target
		return e
	}
	return nil
}

// accept decodes a request for a partition that this server leads, or a read that a follower may answer. Otherwise it
// replies and returns nil.
func (s *server) accept(conn *rpc.ServerConn, requestID uint64, payload []byte, isRead bool) *exchange {
	e := s.acceptOnReplica(conn, requestID, payload, isRead)
	if e == nil {
		return nil
	}
	e.isOnFollower = e.replica.GetServingTerm() == 0 && !e.replica.group.Status().IsLeader
	if e.isOnFollower && (!isRead || !e.isFollowerRead()) {
		e.replica.group.Wake()
		e.fail(multiraft.ErrNotLeader)
		return nil
	}
	if e.request.Transaction.GetReadIndex() == nil { // The follower counts the reads of such a batch.
		e.replica.requestCount.Add(1)
	}
	return e
}

// refuseForeignField reports whether it has refused payload because of hasForeignField.
func (s *server) refuseForeignField(conn *rpc.ServerConn, requestID uint64, payload []byte) bool {
	if !hasForeignField(payload) {
		return false
	}
	e := s.newExchange(conn, requestID)
	_ = e.decode(nil, false) // This clears the previous request.
	e.refuse(pb.Status_STATUS_INVALID, "a read or a mutation must be well formed, and have neither a transaction nor a load")
	return true
}

// acceptFromClient is accept for a read or a mutation, whose memory it bounds.
func (s *server) acceptFromClient(conn *rpc.ServerConn, requestID uint64, payload []byte, isRead bool) *exchange {
	if rpc.GetTiming(requestID).Timeout == 0 && !s.scheduler.IsThrottled() && conn.IsReadTooLate() {
		conn.ReplyOverloaded(requestID)
		return nil
	}
	if s.refuseForeignField(conn, requestID, payload) {
		return nil
	}
	e := s.accept(conn, requestID, payload, isRead)
	if e == nil || e.refuseUnflushed() {
		return nil
	}
	if len(payload) > largeRequestSize && !e.admitLargeRequest(len(payload)) {
		e.refuseOverloaded()
		return nil
	}
	return e
}

// resetLostIndexes sets the index of a name condition to zero, which is always safe, if a recovery followed its observation.
func (e *exchange) resetLostIndexes() {
	for _, condition := range [...]*pb.NameCondition{e.request.Read.GetCondition(), e.request.Mutation.GetCondition()} {
		if condition != nil && e.request.ObservedRecoveryCount != e.replica.countRecoveries() {
			condition.ObservedIndex = 0
		}
	}
}

func (r *replica) countRecoveries() uint64 {
	return multiraft.CountRecoveries(r.group.Status().Descriptor)
}

// hasForeignField reports whether an encoded request is malformed or has a transaction or a load, which can take a
// hundred times their size once decoded.
func hasForeignField(payload []byte) bool {
	const transactionField, loadField = 9, 20
	for len(payload) > 0 {
		number, _, size := protowire.ConsumeField(payload)
		if size < 0 || number == transactionField || number == loadField {
			return true
		}
		payload = payload[size:]
	}
	return false
}

// decode fills e.read if isRead is set, and otherwise e.session and e.mutation. The others keep an earlier request, so that
// their memory is not touched.
func (e *exchange) decode(payload []byte, isRead bool) error {
	e.path.reset()
	e.credentials = pb.Credentials{Groups: e.credentials.Groups[:0]}
	e.request = pb.Request{Credentials: &e.credentials, Edges: e.request.Edges[:0]}
	if isRead {
		e.read, e.request.Read = pb.Read{Path: e.read.Path[:0]}, &e.read
	} else {
		e.session, e.request.Session = pb.Session{}, &e.session
		e.mutation, e.request.Mutation = pb.Mutation{Name: e.mutation.Name[:0], NewName: e.mutation.NewName[:0]}, &e.mutation
	}
	if len(payload) > maxRequestSize {
		return fmt.Errorf("%d bytes exceed the limit of %d", len(payload), maxRequestSize)
	}
	if err := e.request.UnmarshalVT(payload); err != nil {
		return err
	}
	return e.decodePath()
}

// reply sends the response and ends the exchange.
func (e *exchange) reply() {
	conn := e.conn
	e.queueReply()
	conn.Flush()
}

// queueReply is reply without the write.
func (e *exchange) queueReply() {
	// A follower, or a leader that has just been elected, may have lacked a block when it accepted the read.
	if e.flow.client != nil && e.isRead && e.response.Status == pb.Status_STATUS_OK {
		e.checkHost(e.replica.getStatus().clientRules)
	}
	if e.limit != nil && e.response.ClientRule == nil {
		e.response.ClientRule = e.limit
	}
	if e.replica != nil {
		e.path.fillResponse(&e.response, e.request.RequestsEdgePermissions)
		e.response.AppliedIndex, e.response.RecoveryCount = e.replica.getStatus().appliedIndex, e.replica.countRecoveries()
		e.response.ManagersHash, e.response.UnconfirmedTerm = e.server.agent.GetManagersHash(), e.unconfirmedTerm
		if version := e.server.node.GetClusterVersion(); version >= schema.Version4 {
			e.response.ClusterVersion = uint32(version)
		}
		if version := e.replica.fileSystem.routes.GetRoute().Version(); version > e.request.RouteVersion {
			e.response.RouteVersion = version
		}
	}
	e.server.recorder.End(&e.trace, &e.request, &e.response, e.getHost())
	e.conn.QueueReply(e.requestID, &e.response)
	e.release()
}

// acquireValueBuffer backs response.Value while a read executes. A listing can take over 1 MiB, so the exchanges that
// wait or are pooled, of which there may be thousands, hold no such buffer.
func (e *exchange) acquireValueBuffer() {
	e.valueBuffer = e.server.valueBuffers.get()
	e.response.Value = *e.valueBuffer
}

func (e *exchange) releaseValueBuffer() {
	if e.valueBuffer != nil {
		*e.valueBuffer = e.response.Value[:0]
		e.server.valueBuffers.put(e.valueBuffer)
		e.valueBuffer, e.response.Value = nil, nil
	}
}

func (e *exchange) release() {
	if e.flow.client != nil {
		e.recordListingCost()
		e.server.scheduler.Finish(&e.ticket)
		e.flow, e.limit = clientFlow{}, nil
	}
	e.releaseValueBuffer()
	if e.proposals != nil {
		e.releaseProposalSet()
	}
	if e.largeSize != 0 {
		e.server.admission.largeBytes.Add(-e.largeSize)
		return // In the pool, its buffers would pass to a request that is not counted.
	}
	e.conn, e.replica, e.view = nil, nil, partition.View{}
	e.server.exchanges.put(e)
}

func (e *exchange) refuse(status pb.Status, message string) {
	e.resetResponse()
	e.response.Status, e.response.Message = status, message
	e.reply()
}

func (e *exchange) refuseOverloaded() {
	e.refuse(pb.Status_STATUS_OVERLOADED, "too many requests are waiting")
}

// fail replies with the status of an error. Only ErrLeadershipLost leaves the outcome open.
func (e *exchange) fail(err error) {
	switch {
	case errors.Is(err, multiraft.ErrLeadershipLost):
		e.refuse(pb.Status_STATUS_UNKNOWN_OUTCOME, err.Error())
	case errors.Is(err, multiraft.ErrNotLeader), errors.Is(err, multiraft.ErrClosed):
		e.setDisposition(partition.NotServing)
		e.reply()
	case errors.Is(err, multiraft.ErrOverloaded):
		e.refuse(pb.Status_STATUS_OVERLOADED, err.Error())
	case transaction.IsStaleRoute(err):
		e.resetResponse()
		e.response.Status, e.response.Errno, e.response.Message = pb.Status_STATUS_RETRY, uint32(syscall.ESTALE), err.Error()
		e.reply()
	default:
		e.refuse(pb.Status_STATUS_RETRY, err.Error())
	}
}

// getAddress prefers the route's address of a member, which follows a server that has moved.
func (r *replica) getAddress(member *pb.GroupMember) string {
	for _, routed := range r.fileSystem.routes.GetRoute().GetPartition(r.group.ID()).GetReplicas() {
		if routed.StoreId == member.StoreId {
			return routed.Address
		}
	}
	return member.Address
}

// setDisposition sets the status that reports a disposition, and discards the results unless it is Done.
func (e *exchange) setDisposition(disposition partition.Disposition) {
	if disposition == partition.Done {
		return
	}
	e.resetResponse()
	status, message := pb.Status_STATUS_RETRY, "a transaction holds a lock"
	switch disposition {
	case partition.NoRange:
		message = "the partition has no range yet"
	case partition.Fenced:
		message = "a host was blocked while the mutation was in flight"
	case partition.NeedsGrant:
		// Every attempt costs a log entry, so the client needs the longer backoff.
		status, message = pb.Status_STATUS_OVERLOADED, "the partition waits for the managers to grant it more of the inode quota"
	case partition.NotServing:
		status, message = pb.Status_STATUS_NOT_LEADER, ""
		group := e.replica.group.Status()
		if e.response.LeaderTerm = group.Term; !group.IsLeader && group.Leader != nil {
			e.response.LeaderAddress = e.replica.getAddress(group.Leader)
		}
	case partition.Redirect:
		status, message = pb.Status_STATUS_REDIRECT, ""
	case partition.Outdated, partition.NeedsRevocation, partition.NeedsRelease:
		status, message = pb.Status_STATUS_CONFLICT, ""
	case partition.NotOpen:
		status, message = pb.Status_STATUS_NOT_OPEN, ""
	case partition.SessionExpired:
		status, message = pb.Status_STATUS_SESSION_EXPIRED, ""
	case partition.SequenceFinished:
		status, message = pb.Status_STATUS_INVALID, "the client has declared this sequence finished"
	case partition.Malformed:
		status, message = pb.Status_STATUS_INVALID, "the dump has a malformed record, or a summary that does not match the records"
	case partition.SessionFull:
		status, message = pb.Status_STATUS_OVERLOADED, "the client has too many unfinished mutations"
	}
	e.response.Status, e.response.Message = status, message
}
