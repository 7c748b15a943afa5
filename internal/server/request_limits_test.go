package server_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/mulberry-render-works/rangefs/proto"
)

func TestClientRequestWithFieldsOfAnotherMethodIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startRootPartition(t)
		// An empty step takes two bytes on the wire and about a hundred times that in memory.
		transaction := &pb.TransactionRequest{Prepare: &pb.Prepare{Steps: []*pb.Step{{}}}}
		mutation, read := newRootCreate("name"), newRootRead(pb.ReadKind_READ_KIND_LIST, "")
		mutation.Transaction, read.Load = transaction, &pb.DumpChunk{}
		for _, request := range []*pb.Request{mutation, read} {
			require.Equal(t, pb.Status_STATUS_INVALID, p.startRequest(p.info.LeaderAddress, request)().Status)
		}
	})
}

func TestWaitingLargeRequestsAreBoundedInBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startRootPartition(t)
		p.lockName("locked")
		listing := newRootRead(pb.ReadKind_READ_KIND_LIST, "")
		listing.Credentials = &pb.Credentials{Groups: make([]uint32, 500_000)}
		for round := range 2 { // The second round shows that the first has returned its share.
			var pending []func() *pb.Response
			for range 100 {
				pending = append(pending, p.startRequest(p.info.LeaderAddress, listing))
				time.Sleep(time.Millisecond)
			}
			small := p.startRequest(p.info.LeaderAddress, newRootRead(pb.ReadKind_READ_KIND_GET_INDEX, ""))()
			require.Equal(t, pb.Status_STATUS_OK, small.Status)
			counts := map[pb.Status]int{}
			for _, waitForResponse := range pending {
				counts[waitForResponse().Status]++
			}
			expected := map[pb.Status]int{pb.Status_STATUS_RETRY: 67, pb.Status_STATUS_OVERLOADED: 33} // 67 fit in 32 MiB.
			require.Equal(t, expected, counts, fmt.Sprint("round ", round))
		}
	})
}
