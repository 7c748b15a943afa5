package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	maxSurveyCalls = 256
	// unknownStoreID is the awaited store of a voter that the replica does not know.
	unknownStoreID = 0
)

// DiskSurvey has the answers of all reachable daemons about whom they await after a reboot.
type DiskSurvey struct {
	// states and stores are by store id. stores also has those that did not answer.
	states map[uint64]*pb.DiskState
	stores map[uint64]*pb.StoreAddress
	// olderAddresses holds the addresses of the daemons whose release does not know the query.
	olderAddresses []string
}

// SurveyDisks asks the managers, and every daemon that an answer names. It needs no leader, and makes one attempt at each
// address. It fails only if no daemon answers.
func (c *Client) SurveyDisks(ctx context.Context) (*DiskSurvey, error) {
	survey := &DiskSurvey{states: map[uint64]*pb.DiskState{}, stores: map[uint64]*pb.StoreAddress{}}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	var lastErr error
	slots, isAsked := make(chan struct{}, maxSurveyCalls), map[string]bool{"": true}
	var startQueryLocked func(address string)
	startQueryLocked = func(address string) {
		if isAsked[address] {
			return
		}
		isAsked[address] = true
		calls.Go(func() {
			state := new(pb.DiskState)
			slots <- struct{}{}
			err := c.callDaemon(ctx, address, pb.Method_METHOD_GET_DISK_STATE, &pb.Empty{}, state)
			<-slots
			mutex.Lock()
			defer mutex.Unlock()
			if errors.Is(err, rpc.ErrNoHandler) {
				survey.olderAddresses = append(survey.olderAddresses, address)
			}
			if err != nil || state.Store == nil {
				lastErr = err
				return
			}
			survey.addState(state)
			for _, known := range state.KnownStores {
				startQueryLocked(known.Address)
			}
		})
	}
	c.mutex.Lock()
	managers := c.addresses
	c.mutex.Unlock()
	mutex.Lock()
	for _, address := range managers {
		startQueryLocked(address)
	}
	mutex.Unlock()
	calls.Wait()
	if len(survey.states) == 0 {
		return nil, fmt.Errorf("%w: none of %s has reported its disk: %w", ErrUnavailable, strings.Join(managers, ","), lastErr)
	}
	return survey, nil
}

func (c *Client) callDaemon(ctx context.Context, address string, method pb.Method, request rpc.Message, result rpc.Decodable) error {
	ctx, cancel := context.WithTimeout(ctx, AttemptTimeout)
	defer cancel()
	return c.pool.Call(ctx, address, rpc.Method(method), request, result)
}

// addState prefers what a daemon says of itself, and then a record of a manager, which has a name.
func (s *DiskSurvey) addState(state *pb.DiskState) {
	for _, known := range state.KnownStores {
		if s.states[known.StoreId] == nil && s.stores[known.StoreId].GetName() == "" {
			s.stores[known.StoreId] = known
		}
	}
	s.states[state.Store.StoreId], s.stores[state.Store.StoreId] = state, state.Store
}

// GetName returns the name of a store, or its address if no running manager knows the name.
func (s *DiskSurvey) GetName(storeID uint64) string {
	return cmp.Or(s.stores[storeID].GetName(), s.stores[storeID].GetAddress(), "unknown")
}

func (s *DiskSurvey) isSilent(storeID uint64) bool {
	return s.states[storeID] == nil && s.stores[storeID] != nil && !slices.Contains(s.olderAddresses, s.stores[storeID].Address)
}

// IgnoreStalled makes the stalled ones among servers count as silent. They answer the survey, but no query of a rebooted peer.
func (s *DiskSurvey) IgnoreStalled(servers []*pb.ServerInfo) {
	for _, server := range servers {
		if server.IsStalled {
			delete(s.states, server.StoreId)
		}
	}
}

// MarkAnswered sets HasAnsweredSurvey for those of servers that have answered with their current store.
func (s *DiskSurvey) MarkAnswered(servers []*pb.ServerInfo) {
	for _, server := range servers {
		server.HasAnsweredSurvey = s.states[server.StoreId] != nil
	}
}

// ListSilent returns the names of the daemons that did not answer, and that a daemon whose disk can be confirmed awaits.
func (s *DiskSurvey) ListSilent() (names []string) {
	for storeID := range s.stores {
		isAwaitedBy := func(state *pb.DiskState) bool { return !state.IsMoved }
		if s.isSilent(storeID) && slices.ContainsFunc(s.ListWaiting([]uint64{storeID}), isAwaitedBy) {
			names = append(names, s.GetName(storeID))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// FindStores returns the ids of the stores with the given names or addresses.
func (s *DiskSurvey) FindStores(names []string) (storeIDs []uint64, err error) {
	for _, name := range names {
		count := len(storeIDs)
		for _, known := range s.stores {
			if name != "" && (known.Name == name || strings.EqualFold(known.Address, name)) {
				storeIDs = append(storeIDs, known.StoreId)
			}
		}
		if len(storeIDs) == count {
			return nil, NewError(pb.ManagerCode_MANAGER_CODE_NOT_FOUND,
				"no running daemon knows one with the name or address %q; names are known only once a manager has loaded its state", name)
		}
	}
	return storeIDs, nil
}

// ListWaiting returns the daemons that await one of silentStoreIDs or an unknown voter, managers first.
func (s *DiskSurvey) ListWaiting(silentStoreIDs []uint64) []*pb.DiskState {
	waiting := slices.DeleteFunc(slices.Collect(maps.Values(s.states)), func(state *pb.DiskState) bool {
		return slices.Contains(silentStoreIDs, state.Store.StoreId) ||
			!slices.ContainsFunc(state.AwaitedStoreIds, func(id uint64) bool { return id == unknownStoreID || slices.Contains(silentStoreIDs, id) })
	})
	getSortKey := func(state *pb.DiskState) string {
		return fmt.Sprint(!state.IsManager, state.Store.Name, state.Store.Address)
	}
	slices.SortFunc(waiting, func(a, b *pb.DiskState) int { return cmp.Compare(getSortKey(a), getSortKey(b)) })
	return waiting
}

// ConfirmDisks asserts to each daemon in waiting that its disk has lost no synced write, so that it votes without an answer
// from silentStoreIDs. The result is parallel to waiting. A daemon that has restarted since the survey refuses.
func (c *Client) ConfirmDisks(ctx context.Context, waiting []*pb.DiskState, silentStoreIDs []uint64) []error {
	failures := make([]error, len(waiting))
	var calls errgroup.Group
	calls.SetLimit(maxSurveyCalls)
	for index, state := range waiting {
		calls.Go(func() error {
			request := &pb.DiskConfirmation{RunId: state.RunId, SilentStoreIds: silentStoreIDs}
			failures[index] = c.callDaemon(ctx, state.Store.Address, pb.Method_METHOD_CONFIRM_DISK, request, &pb.Empty{})
			return nil
		})
	}
	_ = calls.Wait() // failures has the errors.
	return failures
}
