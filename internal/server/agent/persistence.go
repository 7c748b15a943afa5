package agent

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/daemon/node"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/platform/compression"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	controlStateKey = node.ControlStateKey
	catalogKey      = "agent/catalog/1"
	routesKey       = "agent/routes/1"

	// After a save, the next one waits for minSaveInterval plus saveDelayPerByte for each uncompressed byte.
	minSaveInterval  = 100 * time.Millisecond
	saveDelayPerByte = 2 * time.Microsecond
)

// loadState restores what runSaves has stored. All of it may be out of date, as on a server that was cut off.
func (a *Agent) loadState() error {
	control, catalog, routes := new(pb.StoredControlState), new(pb.ClusterCatalog), new(pb.StoredRoutes)
	for key, message := range map[string]rpc.Decodable{controlStateKey: control, catalogKey: catalog, routesKey: routes} {
		if stored, isFound := a.Node.Store.GetMetadata(key); isFound {
			if err := compression.Unmarshal(stored, message); err != nil {
				return fmt.Errorf("decode the metadata %q: %w", key, err)
			}
		}
	}
	a.updateControlState(control.Term, control.ClusterVersion, control.MovedStores)
	a.catalog.Store(catalog)
	a.syncedCatalogVersion.Store(catalog.Version)
	for _, delta := range routes.Routes {
		a.GetFileSystem(delta.FileSystemId).applyDelta(delta)
	}
	clear(a.unsavedKeys)
	return nil
}

// updateControlState records the managers' term, the cluster version and the new addresses of movedStores.
func (a *Agent) updateControlState(term uint64, clusterVersion uint32, movedStores []*pb.GroupMember) {
	isChanged := a.raiseTerm(term) || schema.DecodeVersion(clusterVersion) > a.Node.GetClusterVersion()
	a.Node.LearnClusterVersion(clusterVersion)
	for _, member := range movedStores {
		a.Host.SetAddress(member.StoreId, member.Address)
		a.mutex.Lock()
		isChanged = isChanged || !member.EqualVT(a.movedStores[member.StoreId])
		a.movedStores[member.StoreId] = member
		a.mutex.Unlock()
	}
	if isChanged {
		a.scheduleSave(controlStateKey)
	}
}

// raiseTerm reports whether term is higher than every earlier one.
func (a *Agent) raiseTerm(term uint64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.term.Swap(max(term, a.term.Load())) < term
}

// storeTerm makes this server ignore the managers from before a rebuild, durably.
func (a *Agent) storeTerm(_ context.Context, _ *rpc.Peer, request *pb.StoredControlState) (*pb.Empty, error) {
	a.raiseTerm(request.Term)
	defer a.scheduleSave(controlStateKey) // runSaves may be writing an earlier version.
	encoded, err := compression.Marshal(a.buildStoredMessage(controlStateKey))
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, a.Node.Store.PutMetadata(controlStateKey, encoded)
}

func (a *Agent) scheduleSave(key string) {
	a.mutex.Lock()
	a.unsavedKeys[key] = struct{}{}
	a.mutex.Unlock()
	select {
	case a.saveRequests <- struct{}{}:
	default:
	}
}

// runSaves writes the changed keys until ctx ends. It has its own goroutine, so that a slow disk delays no heartbeat.
func (a *Agent) runSaves(ctx context.Context) {
	for {
		select {
		case <-a.saveRequests:
		case <-ctx.Done():
			return
		}
		a.mutex.Lock()
		keys := slices.Sorted(maps.Keys(a.unsavedKeys))
		clear(a.unsavedKeys)
		a.mutex.Unlock()
		var delay time.Duration
		var queuedCatalog *pb.ClusterCatalog
		for _, key := range keys {
			message := a.buildStoredMessage(key)
			encoded, err := compression.Marshal(message)
			if err == nil {
				err = a.Node.Store.QueueMetadata(key, encoded)
			}
			if err != nil {
				a.Node.Logger.Warn("cannot save the state that the managers have sent", "key", key, "error", err)
			} else if catalog, isCatalog := message.(*pb.ClusterCatalog); isCatalog {
				queuedCatalog = catalog
			}
			delay = max(delay, minSaveInterval) + time.Duration(message.SizeVT())*saveDelayPerByte
		}
		if queuedCatalog != nil {
			a.Node.Store.NotifyDurable(func() { a.syncedCatalogVersion.Store(queuedCatalog.Version) })
		}
		// On a stalled disk, further versions would only accumulate in memory.
		for isStalled := true; isStalled; isStalled = a.Node.Store.GetSyncStall() > maxSyncStall {
			if clock.Sleep(ctx, delay) != nil {
				return
			}
			delay = minSaveInterval
		}
	}
}

type storedMessage interface {
	MarshalVT() ([]byte, error)
	SizeVT() int
}

func (a *Agent) buildStoredMessage(key string) storedMessage {
	a.mutex.Lock()
	movedStores, fileSystems := slices.Collect(maps.Values(a.movedStores)), slices.Collect(maps.Values(a.fileSystems))
	a.mutex.Unlock()
	switch key {
	case controlStateKey:
		return &pb.StoredControlState{Term: a.term.Load(), ClusterVersion: uint32(a.Node.GetClusterVersion()), MovedStores: movedStores}
	case catalogKey:
		return a.catalog.Load()
	}
	stored := new(pb.StoredRoutes)
	for _, f := range fileSystems {
		if table := f.GetRoute(); table != nil && f.name.Load() != nil {
			stored.Routes = append(stored.Routes, table.GetDelta(0))
		}
	}
	return stored
}
