package storage_test

import (
	"bytes"
	"context"
	"io"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestLiveStoreThatLooksLikeACopyNeedsAToken(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		store, _ := f.open(f.original, f.getConfig())
		loaded, alias := f.load("loaded", f.writeDump()), f.copyDirectory()
		// The alias shares every record with the store, and has another fingerprint.
		for _, name := range []string{"owners", "generations"} {
			path := filepath.Join(alias.DataDirectory, filepath.Base(store.Directory()), name)
			require.NoError(t, os.RemoveAll(path))
			require.NoError(t, os.Symlink(filepath.Join(store.Directory(), name), path))
		}
		f.requireRefusal(loaded, alias, "still exists")
		require.NoError(t, store.VerifyOwner(t.Context()))
	})
}

func TestHardLinkedCopyCountsAsACopy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		linkDirectory := func() storage.Config {
			target := t.TempDir()
			require.NoError(t, exec.CommandContext(t.Context(), "cp", "-al", f.directory+"/.", target).Run())
			return storage.Config{DataDirectory: target}
		}
		store, closeStore := f.open(f.original, f.getConfig())
		getChangeTime := func() syscall.Timespec {
			info, err := os.Stat(filepath.Join(store.Directory(), "mounts.lock"))
			require.NoError(t, err)
			return info.Sys().(*syscall.Stat_t).Ctim
		}
		var linked storage.Config
		for createTime := getChangeTime(); getChangeTime() == createTime; { // The kernel's clock may tick only every few milliseconds.
			linked = linkDirectory()
		}
		f.requireRefusal(f.original, linked, "before every mount had ended")
		f.openAndClose(f.original, f.getConfig())
		closeStore()
		f.open(f.original, linkDirectory())
		f.requireRefusal(f.original, f.getConfig(), "stale copy")
	})
}

func TestCopyFromBeforeTheDumpIsRefusedAfterARestore(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.openAndClose(f.original, f.getConfig())
		dumped := f.writeDump()
		for range 5 {
			f.openAndClose(f.original, f.getConfig())
		}
		require.NoError(t, f.client.DeleteFileSystem(t.Context(), "original"))
		f.original = f.load("original", dumped)
		f.openAndClose(f.original, f.getConfig())
		early := f.copyDirectory()
		// Without its early markers, only the generations show the age of the copy.
		expired := f.copyDirectory()
		markers, err := filepath.Glob(expired.DataDirectory + "/*/generations/*")
		require.NoError(t, err)
		for _, marker := range markers[:len(markers)-1] {
			require.NoError(t, os.Remove(marker))
		}
		f.openAndClose(f.original, f.getConfig())
		loaded := f.load("loaded", f.writeDump())
		f.requireRefusal(loaded, early, "copy from before the dump")
		f.requireRefusal(loaded, expired, "copy from before the dump")
	})
}

func TestLaterMarkersOfAnotherOwnerProveNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.openAndClose(f.original, f.getConfig())
		tested, early := f.load("tested", f.writeDump()), f.copyDirectory()
		early = f.addToken(tested, early)
		for range 3 {
			f.openAndClose(tested, early)
		}
		require.NoError(t, f.client.DeleteFileSystem(t.Context(), "tested"))
		f.openAndClose(f.original, f.getConfig())
		f.requireRefusal(f.load("loaded", f.writeDump()), early, "copy from before the dump")
	})
}

func TestDumpWhoseMarkerHasExpiredAdoptsTheStore(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.openAndClose(f.original, f.getConfig())
		dumped := f.writeDump()
		markers, err := filepath.Glob(f.directory + "/*/generations/*")
		require.NoError(t, err)
		for _, marker := range markers {
			require.NoError(t, os.Chtimes(marker, time.Time{}, time.Unix(1, 0)))
		}
		store, closeStore := f.open(f.original, f.getConfig())
		require.NoError(t, store.DeleteExpiredMarkers(t.Context()))
		require.NoFileExists(t, markers[len(markers)-1])
		closeStore()
		require.NoError(t, f.client.DeleteFileSystem(t.Context(), "original"))
		f.open(f.load("original", dumped), f.getConfig())
	})
}

func TestStoreIsKeptDuringALoad(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.openAndClose(f.original, f.getConfig())
		dumped := f.writeDump()
		require.NoError(t, f.client.DeleteFileSystem(t.Context(), "original"))
		end, endWriter := io.Pipe()
		defer endWriter.Close()
		result := make(chan error, 1)
		go func() {
			_, err := dump.Load(t.Context(), f.ConnectAdministrator(), "original", io.MultiReader(bytes.NewReader(dumped[:len(dumped)-1]), end), dump.Options{})
			result <- err
		}()
		time.Sleep(5 * time.Second)
		_, deletionError := storage.DeleteStore(t.Context(), f.client, f.directory, "original")
		_, err := endWriter.Write(dumped[len(dumped)-1:])
		require.NoError(t, err)
		require.NoError(t, endWriter.Close())
		require.NoError(t, <-result)
		require.ErrorIs(t, deletionError, syscall.EBUSY)
		require.Len(t, f.listStores(), 1)
	})
}

// pausedStore blocks the next listing after isPaused is set, until ctx ends.
type pausedStore struct {
	object.Store
	isPaused *atomic.Bool
}

func (s pausedStore) ListObjects(ctx context.Context, prefix string) iter.Seq2[object.Info, error] {
	if s.isPaused.Swap(false) {
		<-ctx.Done()
	}
	return s.Store.ListObjects(ctx, prefix)
}

func TestBucketIsAdoptedOnlyWithoutRunningWriters(t *testing.T) {
	server := harness.StartParallelS3(t)
	server.Intercept(harness.UseVirtualTime)
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.directory = server.URL
		var isPaused atomic.Bool
		former, _ := f.open(f.original, storage.Config{DataDirectory: f.directory, WrapObjects: func(store object.Store) object.Store { return pausedStore{store, &isPaused} }})
		dumped := f.writeDump()
		loaded, config := f.load("loaded", dumped), f.getConfig()
		config.AdoptionToken = f.requireRefusal(loaded, config, "still exists")
		_, err := storage.Open(t.Context(), f.client, loaded, config)
		require.ErrorContains(t, err, "while other mounts use it")
		require.NoError(t, former.PutObject(t.Context(), "first"))

		isPaused.Store(true)
		_, closeStore := f.open(loaded, config)
		require.ErrorIs(t, former.PutObject(t.Context(), "second"), storage.ErrRefused)

		closeStore()
		second, startTime := f.load("second", dumped), time.Now()
		config.AdoptionToken = f.requireRefusal(second, config, "still exists")
		f.open(second, config)
		require.Less(t, time.Since(startTime), storage.ProbeTimeout, "no writer is left to wait for")
	})
}
