package mount

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLockTableMatchesPerByteModel(t *testing.T) {
	const ownerCount, byteCount = 2, 16
	type byteLock struct {
		lockType uint32
		handle   uint64
	}
	var table lockTable
	var expected [ownerCount][byteCount]byteLock
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		request := lockRecord{owner: lockOwner{id: random.Uint64N(ownerCount)}, handle: 1 + random.Uint64N(2)}
		request.Start, request.Typ = random.Uint64N(byteCount), []uint32{syscall.F_RDLCK, syscall.F_WRLCK, syscall.F_UNLCK}[random.IntN(3)]
		request.End = request.Start + random.Uint64N(byteCount-request.Start)
		table.applyRequest(request)
		for offset := request.Start; offset <= request.End; offset++ {
			if expected[request.owner.id][offset] = (byteLock{}); request.Typ != syscall.F_UNLCK {
				expected[request.owner.id][offset] = byteLock{request.Typ, request.handle}
			}
		}
		var actual [ownerCount][byteCount]byteLock
		for _, held := range table.listLocks(0) {
			for offset := held.Start; offset <= held.End; offset++ {
				require.Zero(t, actual[held.owner.id][offset])
				actual[held.owner.id][offset] = byteLock{held.Typ, held.handle}
			}
		}
		require.Equal(t, expected, actual)
	}
}
