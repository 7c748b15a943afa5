package namespace

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestLedgerFindsALostReport(t *testing.T) {
	const number, remoteDirectory = 9, 1000
	tables := newTablesWithExtents(t)
	tables.SetVersion(pb.CommandVersion_COMMAND_VERSION_4)
	file := inode.Attributes{Mode: syscall.S_IFREG, LinkCount: 1, Size: 10}
	tables.Apply(&pb.Step{Kind: pb.StepKind_STEP_KIND_CREATE_INODE, Inode: number, Attributes: file.Append(nil), NewParent: remoteDirectory}, 1)
	checkLedger := func() error {
		ledger := NewUsageLedger()
		ledger.AddPartition(tables, Range{Limit: remoteDirectory})
		return errors.Join(ledger.ListErrors()...)
	}
	require.NoError(t, checkLedger(), "the report is still due")
	tables.deleteRows(tableUsageChanges)
	require.ErrorContains(t, checkLedger(), "lacks 10 bytes and 1 inodes")
}
