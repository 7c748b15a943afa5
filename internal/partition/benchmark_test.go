package partition

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/inode"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// BenchmarkApplyCreate applies creates of random names from 2,000 clients in one directory. A replica does this on
// one core, so it bounds the rate of creates in a directory. Run it with -benchtime 1500000x.
func BenchmarkApplyCreate(b *testing.B) {
	const clientCount = 2000
	f, random, commands := newFixture(b, inode.MaxNumber, 0), rand.New(rand.NewPCG(1, 1)), make([][]byte, b.N)
	for index := range commands {
		sequence := uint64(1 + index)
		var err error
		commands[index], err = (&pb.PartitionCommand{
			Session: &pb.Session{ClientId: uint64(1 + random.IntN(clientCount)), Sequence: sequence, LowestUnfinishedSequence: sequence},
			Mutation: &pb.Mutation{
				Kind: pb.MutationKind_MUTATION_KIND_CREATE, Inode: inode.Root, Mode: syscall.S_IFREG | 0o644,
				Name: fmt.Appendf(nil, "beauty_pass_%08x.%07d.exr", random.Uint32(), index),
			},
		}).MarshalVT()
		require.NoError(b, err)
	}
	b.ResetTimer()
	for _, command := range commands {
		if outcome, err := f.applier.Apply(f.partition, f.entry, command); err != nil || outcome.Result.Inode == 0 {
			b.Fatalf("outcome %+v, error %v", outcome, err)
		}
	}
}
