package multiraft

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A frame of the Raft stream is the sender's synced WAL sequence (8 bytes) followed by records.
// Integers are uvarints, and byte strings have a length prefix. The rpc handshake carries the version.
// The zeros were fields of the second release's leader leases, in which 0 promises nothing.
//
//	heartbeat: kindHeartbeat flags runID 0 0 0
//	request:   kindConfirmationRequest id group replica term
//	response:  kindConfirmationResponse lastID confirmedCount
//	message:   kind flags group to from term index logTerm commit rejectHint 0
//	           configurationVersion context entryCount {term type data}...
const frameHeaderSize = 8

// A record's kind is a raftpb.MessageType or one of these.
const (
	// kindQuery asks a leader for a heartbeat. Its term, if not 0, is the term in which the sender
	// believes that the recipient leads.
	kindQuery raftpb.MessageType = 100
	// kindStepDown tells the recipient that the sender no longer leads it in any term up to the
	// message's term.
	kindStepDown raftpb.MessageType = 101
	// kindHeartbeat is the heartbeat between two stores.
	kindHeartbeat = 102
	// These need cluster version 3.
	kindConfirmationRequest  = 103
	kindConfirmationResponse = 104
)

// Flags of a message.
const (
	flagReject = 1 << iota
	// flagCommitOnly marks a MsgApp that only advances the commit index. It needs no acknowledgement.
	flagCommitOnly
	// flagQuiesce marks a MsgHeartbeat that stops the follower's ticks, and its response.
	flagQuiesce
	// flagRequestsLogEnd marks a kindQuery that asks where the recipient's log ends, and flagLogEnd the kindQuery that
	// answers with that index and logTerm.
	flagRequestsLogEnd
	flagLogEnd
	// flagStableMembers, with flagRequestsLogEnd, asks whether the log has no unapplied change of members. The answer has it if so.
	flagStableMembers
	// flagAcceptsUnwitnessed, with flagRequestsLogEnd, lets a store whose disk is down answer without a sync.
	flagAcceptsUnwitnessed
	// flagRequestsWritableQuorum marks a kindQuery by which a leader asks whether the recipient reaches a quorum whose disks work.
	// If so, that answers with flagWritableQuorum. Both need cluster version 4.
	flagRequestsWritableQuorum
	flagWritableQuorum
)

// Flags of a heartbeat.
const (
	_ = 1 << iota // The second release requests support for its leases with it.
	flagSharesGroups
	flagDiskSlow
	flagMemoryExhausted
	flagStopping
	// flagReportsLogEnd is always set. Without it, the second release does not await the sender after a reboot.
	flagReportsLogEnd
	flagMemoryCritical
	flagMemoryLow
	// flagDiskDown says that the sender acknowledges no entry until its disk works again.
	flagDiskDown
)

const (
	// maxCounter bounds terms and indexes, so that arithmetic on them cannot overflow.
	maxCounter = 1 << 62
	// maxMessageEntries bounds the allocation for one message.
	maxMessageEntries = 1 << 18
)

var errTruncated = errors.New("record is truncated")

type heartbeat struct {
	flags uint64
	// runID changes when the sender restarts.
	runID uint64
}

// confirmationRequest asks whether a replica supports the leader of term. The ids of a connection count from 1.
type confirmationRequest struct{ id, groupID, replicaID, term uint64 }

// confirmationResponse confirms the last confirmedCount requests up to lastID, and refuses earlier unanswered ones.
type confirmationResponse struct{ lastID, confirmedCount uint64 }

// record is one record of a frame. kind selects the field.
type record struct {
	kind      uint64
	heartbeat heartbeat
	request   confirmationRequest
	response  confirmationResponse
	message   *message
}

// envelope holds what a message carries besides the fields of raftpb.Message.
type envelope struct {
	groupID uint64
	flags   uint64
	// configurationVersion is, in a response, the version that the sender has durably applied.
	configurationVersion uint64
}

// message is a received message. The pointer fields of raft point to the fields below it, so that
// decoding takes one allocation.
type message struct {
	envelope
	sender *peer
	raft   raftpb.Message

	kind                                               raftpb.MessageType
	to, from, term, index, logTerm, commit, rejectHint uint64
	isRejection                                        bool
}

// decodedEntry does the same for a log entry.
type decodedEntry struct {
	entry       raftpb.Entry
	term, index uint64
	entryType   raftpb.EntryType
}

func (m *message) bindFields() {
	r := &m.raft
	r.Type, r.To, r.From, r.Term, r.Index = &m.kind, &m.to, &m.from, &m.term, &m.index
	r.LogTerm, r.Commit, r.RejectHint, r.Reject = &m.logTerm, &m.commit, &m.rejectHint, &m.isRejection
}

func (m *message) isTransferVote() bool {
	return m.kind == raftpb.MsgVote && string(m.raft.Context) == transferContext
}

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

func appendHeartbeat(buffer []byte, h heartbeat) []byte {
	return appendIntegers(buffer, kindHeartbeat, h.flags, h.runID, 0, 0, 0)
}

func appendConfirmationRequest(buffer []byte, r confirmationRequest) []byte {
	return appendIntegers(buffer, kindConfirmationRequest, r.id, r.groupID, r.replicaID, r.term)
}

func appendConfirmationResponse(buffer []byte, r confirmationResponse) []byte {
	return appendIntegers(buffer, kindConfirmationResponse, r.lastID, r.confirmedCount)
}

func appendMessage(buffer []byte, e envelope, m *raftpb.Message) []byte {
	if m.GetReject() {
		e.flags |= flagReject
	}
	buffer = appendIntegers(buffer, uint64(m.GetType()), e.flags, e.groupID, m.GetTo(), m.GetFrom(), m.GetTerm(),
		m.GetIndex(), m.GetLogTerm(), m.GetCommit(), m.GetRejectHint(), 0, e.configurationVersion)
	buffer = appendIntegers(appendBytes(buffer, m.Context), uint64(len(m.Entries)))
	for _, entry := range m.Entries {
		buffer = appendBytes(appendIntegers(buffer, entry.GetTerm(), uint64(entry.GetType())), entry.Data)
	}
	return buffer
}

// decoder consumes a buffer. After an error every read returns zero.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) readInteger() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.data, d.err = nil, errTruncated
		return 0
	}
	d.data = d.data[size:]
	return value
}

// readBytes returns a slice of the buffer, or nil for an empty string.
func (d *decoder) readBytes() []byte {
	size := d.readInteger()
	if size > uint64(len(d.data)) {
		d.data, d.err = nil, errTruncated
		return nil
	}
	if size == 0 {
		return nil
	}
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

// readRecord returns the next record, which does not alias the buffer.
func (d *decoder) readRecord() (r record, err error) {
	switch r.kind = d.readInteger(); r.kind {
	case kindHeartbeat:
		r.heartbeat = heartbeat{flags: d.readInteger(), runID: d.readInteger()}
		_, _, _ = d.readInteger(), d.readInteger(), d.readInteger()
	case kindConfirmationRequest:
		r.request = confirmationRequest{d.readInteger(), d.readInteger(), d.readInteger(), d.readInteger()}
		if d.err == nil && (r.request.id == 0 || r.request.term == 0) {
			return r, fmt.Errorf("confirmation request has id %d and term %d, expected both above 0", r.request.id, r.request.term)
		}
	case kindConfirmationResponse:
		r.response = confirmationResponse{d.readInteger(), d.readInteger()}
	default:
		r.message, err = d.readMessage(raftpb.MessageType(min(r.kind, kindHeartbeat)))
		return r, err
	}
	return r, d.err
}

func (d *decoder) readMessage(kind raftpb.MessageType) (*message, error) {
	m := &message{kind: kind}
	m.flags, m.groupID, m.to, m.from = d.readInteger(), d.readInteger(), d.readInteger(), d.readInteger()
	m.term, m.index, m.logTerm, m.commit = d.readInteger(), d.readInteger(), d.readInteger(), d.readInteger()
	m.rejectHint, _, m.configurationVersion = d.readInteger(), d.readInteger(), d.readInteger()
	m.isRejection = m.flags&flagReject != 0
	m.raft.Context = bytes.Clone(d.readBytes())
	m.bindFields()
	entryCount := d.readInteger()
	if d.err != nil {
		return nil, d.err
	}
	switch kind {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgPreVote,
		raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow, kindQuery, kindStepDown:
	default:
		return nil, fmt.Errorf("message kind %d is not allowed on a Raft stream", kind)
	}
	if err := m.validateHeader(); err != nil {
		return nil, err
	}
	if entryCount == 0 {
		return m, nil
	}
	if kind != raftpb.MsgApp || entryCount > min(maxMessageEntries, uint64(len(d.data))/3) {
		return nil, fmt.Errorf("message of kind %d has an invalid entry count %d", kind, entryCount)
	}
	return m, d.readEntries(m, int(entryCount))
}

// validateHeader rejects the values that the Raft library reserves for local messages or panics on.
func (m *message) validateHeader() error {
	switch {
	case !isValidReplicaID(m.from) || m.from == m.to:
		return fmt.Errorf("message has an invalid sender id %d", m.from)
	case m.term == 0 && m.kind != kindQuery:
		return errors.New("message has term 0")
	case max(m.term, m.index, m.logTerm, m.commit, m.rejectHint) > maxCounter:
		return fmt.Errorf("message has a term or index above %d", uint64(maxCounter))
	case m.kind == raftpb.MsgHeartbeatResp && len(m.raft.Context) != 0 && len(m.raft.Context) != 8:
		return fmt.Errorf("read context has %d bytes, expected 8", len(m.raft.Context))
	}
	return nil
}

func isValidReplicaID(id uint64) bool { return id != raft.None && !raft.IsLocalMsgTarget(id) }

func (d *decoder) readEntries(m *message, count int) error {
	decoded := make([]decodedEntry, count)
	m.raft.Entries = make([]*raftpb.Entry, count)
	previousTerm := max(m.logTerm, 1)
	for i := range decoded {
		e := &decoded[i]
		e.index, e.term = m.index+1+uint64(i), d.readInteger()
		e.entryType = raftpb.EntryType(min(d.readInteger(), 0xff))
		e.entry.Index, e.entry.Term, e.entry.Type, e.entry.Data = &e.index, &e.term, &e.entryType, bytes.Clone(d.readBytes())
		if d.err != nil {
			return d.err
		}
		if e.term < previousTerm || e.term > m.term {
			return fmt.Errorf("entry %d has term %d, outside [%d, %d]", e.index, e.term, previousTerm, m.term)
		}
		if err := validateEntry(&e.entry); err != nil {
			return fmt.Errorf("entry %d: %w", e.index, err)
		}
		previousTerm, m.raft.Entries[i] = e.term, &e.entry
	}
	return nil
}
