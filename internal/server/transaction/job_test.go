package transaction

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestJobEndsOnlyWithoutRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var x Executor
		command := func() *Mutation {
			return &Mutation{Command: pb.PartitionCommand{Session: &pb.Session{ClientId: 1, Sequence: 1}}}
		}
		first := command()
		require.False(t, x.joinJob(first))
		ctx, cancel := x.jobs.cancelWhenIdle(t.Context(), first.job)
		defer cancel()
		for range 5 {
			time.Sleep(20 * time.Second) // A client waits that long for a server with a backlog.
			require.True(t, x.joinJob(command()))
			require.NoError(t, ctx.Err())
		}
		lastRequestTime := time.Now()
		<-ctx.Done()
		require.Equal(t, jobIdleTimeout, time.Since(lastRequestTime))
	})
}

func TestLinkOfAReplacedSourceKeepsItsPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		s := &script{cluster: newCluster(ctx, t)}
		defer s.stop(cancel)
		for _, line := range []string{"mkdir /b 2", "create /b/source", "create /b/former"} {
			require.Equal(t, "done", s.startLine(line)())
			time.Sleep(10 * latency)
		}
		newLink := func(sequence uint64, target string) *testProposal {
			link := &testProposal{replica: s.replicas[1], result: make(chan string, 1)}
			link.submissionCount = maxSubmissions // It runs alone, as a contended one does.
			link.Mutation.Command = pb.PartitionCommand{Credentials: &pb.Credentials{}, Session: &pb.Session{ClientId: 1000, Sequence: sequence}, Mutation: &pb.Mutation{
				Kind: pb.MutationKind_MUTATION_KIND_LINK, Inode: inode.Root, Name: []byte("link"),
				TargetInode: s.resolvePath(target), TargetParent: s.resolvePath("/b"), TargetName: []byte("source"),
			}}
			return link
		}
		x, stale, repeated := s.replicas[1].executor, newLink(1, "/b/former"), newLink(2, "/b/source")
		stale.execute()
		require.Zero(t, s.resolvePath("/link"))
		p := x.newPlan(&repeated.Mutation)
		repeated.Proposal = repeated
		x.runAlone(p, nil)
		require.Equal(t, "done", <-repeated.result)
		require.Equal(t, stale.firstAttemptTime, p.priority.firstAttemptTime)
	})
}
