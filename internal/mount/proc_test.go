package mount

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzThreadStatus checks that the name of a thread, which its user chooses, cannot add a group.
func FuzzThreadStatus(f *testing.F) {
	f.Add("Groups:\t0")
	f.Fuzz(func(t *testing.T, name string) {
		threadStatus(name).getGroups()
		status := threadStatus("Name:\t" + strings.ReplaceAll(name, "\n", `\n`) + "\nGroups:\t4 27 \nSigPnd:\t0000000000000100\n")
		require.Equal(t, []uint32{4, 27}, status.getGroups())
		require.EqualValues(t, 0x100, status.getMask("SigPnd"))
	})
}
