package mount

import (
	"bytes"
	"encoding/binary"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReadIntoMappingSurvivesOpens(t *testing.T) {
	const size = 4 << 20
	m := startSerialFixture(t).mount()
	require.NoError(t, os.WriteFile(m.Path("source"), bytes.Repeat([]byte("x"), size), 0o666))
	source := openFile(t, m.Path("source"), os.O_RDONLY)
	for index := range 10 {
		target := openFile(t, m.Path(strconv.Itoa(index)), os.O_CREATE|os.O_RDWR)
		require.NoError(t, target.Truncate(size))
		open := func() error { return tryOpen(target.Name(), os.O_RDONLY) }
		stop := startLoops(t, open, open, open, open)
		_, err := source.ReadAt(mapFile(t, target, size), 0)
		stop()
		require.NoError(t, err)
		require.NoError(t, target.Sync())
		data, err := os.ReadFile(target.Name())
		require.NoError(t, err)
		require.Equal(t, size, bytes.Count(data, []byte("x")))
	}
}

func TestHashedPageKeepsWritesOfItsOwnMount(t *testing.T) {
	const largeSize, writeCount = 257 << 20, 300
	m := startSerialFixture(t).mount()
	large, small := openFile(t, m.Path("large"), os.O_CREATE|os.O_RDWR), openFile(t, m.Path("small"), os.O_CREATE|os.O_RDWR)
	require.NoError(t, large.Truncate(largeSize))
	require.NoError(t, unix.Madvise(mapFile(t, large, largeSize), unix.MADV_POPULATE_READ))
	require.NoError(t, small.Truncate(16))
	mapping, storeCount := mapFile(t, small, 16), uint64(0)
	stop := startLoops(t, func() error {
		storeCount++
		binary.BigEndian.PutUint64(mapping, binary.BigEndian.Uint64(mapping)+1)
		return nil
	})
	defer stop()
	for index := range uint64(writeCount) {
		writeAt(t, small, string(binary.BigEndian.AppendUint64(nil, index+1)), 8)
	}
	stop()
	require.NoError(t, small.Sync())
	requireText(t, string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, storeCount), writeCount)), small.Name())
}
