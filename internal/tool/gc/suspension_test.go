package gc

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
)

func TestHoldStopsASweepThatHasStarted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		numbers := f.createFiles(t, 4, "first")
		var dumped []byte
		f.runOnce("end list", object.Prefix, func() {
			dumped = f.writeDump(f.withHold("nightly"))
			f.overwrite(t, "other", numbers...)
		})
		_, err := Collect(t.Context(), f.store, withSweep(immediately))
		require.ErrorIs(t, err, syscall.EBUSY)
		f.replaceByDump(dumped).requireData(t, "first", numbers...)
	})
}

func TestUncheckedRecoveryOfOnePartitionStopsDeletionsInAll(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		number := f.createRemoteFile()
		f.overwrite(t, "first", number)
		f.recoverWithoutMutations(func() {})
		report, err := fsck.Check(t.Context(), f.ConnectAdministrator(), fsck.Options{FileSystem: fileSystemName})
		require.NoError(t, err)
		for _, recovery := range report.UncheckedRecoveries {
			if recovery.PartitionID != f.listPartitions()[0].ID {
				require.NoError(t, f.Admin.FinishRecovery(t.Context(), fileSystemName, recovery.PartitionID, recovery.Version))
			}
		}
		time.Sleep(3 * time.Second)
		f.overwrite(t, "other", number)
		require.Zero(t, f.collect(t, immediately).DeletedObjectCount)
		f.finishRecoveries()
		require.EqualValues(t, 1, f.collect(t, immediately).DeletedObjectCount)
	})
}
