package server

import (
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// lacksAdministrator reports whether a client's certificate has sent a mutation that needs an administrator's. The server that
// has the connection decides, since a leader sees only the certificate of a follower that forwards the request.
func (e *exchange) lacksAdministrator() bool {
	peer := e.conn.Peer()
	return peer.IsAuthenticated() && peer.Role == rpc.RoleClient && needsAdministrator(&e.mutation)
}

// needsAdministrator is true for a change of a snapshot or a hold. A client states its own uid, so that is no protection.
func needsAdministrator(mutation *pb.Mutation) bool {
	control := mutation.GetContentsControl()
	return mutation.GetKind() == pb.MutationKind_MUTATION_KIND_CONTROL_SNAPSHOT || len(control.GetAddHold())+len(control.GetReleaseHold()) > 0
}
