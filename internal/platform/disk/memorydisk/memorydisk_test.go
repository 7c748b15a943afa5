package memorydisk

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
)

func TestCrashProducesEveryOutcomeOfUnsyncedChanges(t *testing.T) {
	contents, listings := map[string]bool{}, map[string]bool{}
	for seed := range uint64(200) {
		d := New(seed)
		require.NoError(t, disk.ReplaceFile(d, "/a", []byte(strings.Repeat("o", 2*sectorSize))))
		file, err := d.Open("/a")
		require.NoError(t, err)
		_, err = file.WriteAt([]byte(strings.Repeat("n", 2*sectorSize)), 0)
		require.NoError(t, err)
		require.NoError(t, d.Rename("/a", "/b"))

		restarted := d.Kill().Crash()
		require.ErrorIs(t, file.Sync(), ErrCrashed)
		names, err := restarted.List("/")
		require.NoError(t, err)
		listings[strings.Join(names, ",")] = true
		data, err := disk.ReadFile(restarted, names[0], nil)
		require.NoError(t, err)
		contents[string([]byte{data[0], data[sectorSize]})] = true
	}
	require.Equal(t, map[string]bool{"oo": true, "on": true, "no": true, "nn": true}, contents)
	require.Equal(t, map[string]bool{"a": true, "b": true}, listings)
}

func TestCapacity(t *testing.T) {
	d := New(1)
	d.SetCapacity(10)
	require.NoError(t, disk.ReplaceFile(d, "/a", make([]byte, 6)))
	require.ErrorIs(t, disk.ReplaceFile(d, "/b", make([]byte, 6)), syscall.ENOSPC)
	require.NoError(t, d.RemoveAll("/a"))
	require.NoError(t, disk.ReplaceFile(d, "/b", make([]byte, 6)))
	require.EqualValues(t, 6, d.UsedBytes())
}
