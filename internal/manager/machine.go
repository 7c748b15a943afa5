package manager

import (
	"context"
	"fmt"
	"io"

	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

var commandSchema = schema.New(&pb.ManagerCommand{})

// stateMachine connects the manager's state to its Raft group.
type stateMachine struct{ manager *manager }

func (m *manager) newStateMachine() multiraft.StateMachine {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state, m.status, m.controller = state.New(), multiraft.Status{}, nil
	return stateMachine{m}
}

func (s stateMachine) Apply(batch *multiraft.Batch) {
	if batch.Proposals == nil {
		if batch.Refusal = commandSchema.CheckEach(batch.Commands); batch.Refusal != nil {
			return
		}
	}
	m := s.manager
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, encoded := range batch.Commands {
		var command pb.ManagerCommand
		err := command.UnmarshalVT(encoded)
		if err == nil {
			var changes state.Changes
			changes, err = m.state.Apply(&command)
			if m.controller != nil {
				m.controller.observeChanges(changes)
			}
			for _, id := range changes.FileSystems {
				if changed := m.state.FileSystems[id]; changed != nil && m.config.ObserveRoute != nil {
					m.config.ObserveRoute(id, changed.Route)
				}
			}
		}
		if batch.Proposals != nil {
			batch.Proposals[index].(*proposal).result <- err
		}
	}
	m.node.LearnClusterVersion(m.state.Counters.ClusterVersion)
	if m.status.IsServing {
		m.wakeReconciler()
	}
}

func (s stateMachine) Snapshot() multiraft.Snapshot {
	s.manager.mutex.Lock()
	defer s.manager.mutex.Unlock()
	return snapshot{s.manager.state.GetCheckpoint()}
}

func (s stateMachine) Restore(reader io.Reader) error {
	restored, err := state.Read(reader)
	if err != nil {
		return err
	}
	s.manager.mutex.Lock()
	defer s.manager.mutex.Unlock()
	s.manager.state, s.manager.controller = restored, nil
	return nil
}

func (s stateMachine) ObserveStatus(status multiraft.Status) {
	m := s.manager
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !status.IsServing || status.Term != m.status.Term {
		m.controller = nil
	}
	if !m.status.IsServing || status.Term != m.status.Term {
		m.confirmationTime = m.node.Clock.Now()
	}
	m.status = status
	m.wakeReconciler()
}

func (s stateMachine) Close() { s.ObserveStatus(multiraft.Status{}) }

type snapshot struct{ checkpoint *pb.ManagerCheckpoint }

func (s snapshot) Release() {}

func (s snapshot) WriteTo(writer io.Writer) (int64, error) {
	encoded, err := s.checkpoint.MarshalVT()
	if err != nil {
		return 0, err
	}
	count, err := writer.Write(encoded)
	return int64(count), err
}

type proposal struct {
	command []byte
	result  chan error // buffers the one result
}

func (p *proposal) Command() []byte { return p.command }
func (p *proposal) Fail(err error)  { p.result <- err }

// commitCommands proposes commands together, waits for all of them, and returns the first error.
func (m *manager) commitCommands(ctx context.Context, commands ...*pb.ManagerCommand) error {
	group := m.host.GetGroup(GroupID)
	if group == nil {
		return errNotLeader
	}
	proposals := make([]*proposal, len(commands))
	for index, command := range commands {
		encoded, err := command.MarshalVT()
		if err != nil {
			return err
		}
		if err := commandSchema.Check(encoded); err != nil {
			return fmt.Errorf("%w: %w", state.ErrInvalid, err)
		}
		proposals[index] = &proposal{command: encoded, result: make(chan error, 1)}
	}
	for _, p := range proposals {
		group.Enqueue(p)
	}
	group.Flush()
	var firstError error
	for _, p := range proposals {
		select {
		case err := <-p.result:
			if firstError == nil {
				firstError = err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return firstError
}
