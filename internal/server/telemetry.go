package server

import (
	"context"

	"github.com/mulberry-render-works/rangefs/internal/daemon/monitor"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// publishTelemetry serves the server's activity over RPC, and its metrics over HTTP until detach is called.
func (s *server) publishTelemetry() (detach func()) {
	rpc.HandleCall(s.node.Server, rpc.Method(pb.TelemetryMethod_TELEMETRY_METHOD_GET_ACTIVITY), []rpc.Role{rpc.RoleAdmin, rpc.RoleManager}, s.getActivity)
	return s.node.Monitor.Attach(monitor.Source{Store: s.node.Store, Host: s.host, CollectMetrics: s.collectMetrics})
}

func (s *server) getActivity(_ context.Context, _ *rpc.Peer, request *pb.ActivityRequest) (*pb.ServerActivity, error) {
	activity := s.recorder.GetActivity(int(request.HeavyHitterLimit))
	activity.FsyncLatency = s.node.Store.GetSyncLatency().GetBuckets()
	if request.IncludesHosts {
		activity.Hosts = s.listClientHosts()
	}
	return activity, nil
}

func (s *server) collectMetrics(emitter monitor.Emitter) {
	emitter.EmitRequests(s.recorder)
	s.collectQuotaMetrics(emitter)
	for action, count := range map[string]uint64{"blocked": s.blockedCount.Load(), "delayed": s.delayedCount.Load(), "refused": s.rejectedCount.Load()} {
		emitter.EmitCounter("client_rule_requests_total", "Requests of a blocked host, and those that the limit of a host has delayed or refused.", count, "action", action)
	}
	emitter.EmitGauge("waiting_requests", "Requests that wait for a transaction, a lock or the check of a path.", float64(s.clientWaiters.Load()+s.peerWaiters.Load()))
	emitter.EmitGauge("memory_limit_bytes", "The server's memory limit, or 0.", float64(s.config.MemoryLimit))
	s.collectMemoryMetrics(emitter)
	emitter.EmitGauge("memory_state", "0: normal. 1: takes no new replicas or directories. 2: its partitions refuse growth.", float64(s.agent.GetMemoryState()))
}
