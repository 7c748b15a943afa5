package client_test

import (
	"bytes"
	"fmt"
	"path"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
)

// createDirectoryIn creates name as a directory in the partition of the inode number.
func (f *fixture) createDirectoryIn(u user, name string, number uint64) {
	for range 200 {
		if f.getPartition(f.check(u.Mkdir(f.ctx, name, 0o777)).Inode).Id == f.getPartition(number).Id {
			return
		}
		require.NoError(f.t, u.Rmdir(f.ctx, name))
	}
	require.FailNow(f.t, "no directory was placed in the partition of the inode", number)
}

// waitForRefusal creates files in directory until that fails with EDQUOT, and returns their paths.
func (f *fixture) waitForRefusal(u user, directory string, timeout time.Duration) (names []string) {
	f.t.Helper()
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		name := path.Join(directory, fmt.Sprint("probe-", len(names)))
		if _, err := u.Create(f.ctx, name, 0o644); err != nil {
			require.ErrorIs(f.t, err, syscall.EDQUOT)
			return names
		}
		names = append(names, name)
		require.Less(f.t, time.Since(start), timeout, "no refusal in %s", directory)
	}
}

// loadCopy dumps the file system that has sourceName, and loads it as name.
func (f *fixture) loadCopy(u user, sourceName, name string) user {
	var output bytes.Buffer
	_, err := dump.Write(f.ctx, f.ConnectAdministrator(), sourceName, &output, dump.Options{})
	require.NoError(f.t, err)
	_, err = dump.Load(f.ctx, f.ConnectAdministrator(), name, &output, dump.Options{})
	require.NoError(f.t, err)
	u.FileSystem, err = u.client.OpenFileSystem(f.ctx, name)
	require.NoError(f.t, err)
	return u
}

func TestQuotaHasSpaceRightAfterEachChangeThatMakesIt(t *testing.T) {
	// Each change returns the directory that has space afterwards.
	for name, change := range map[string]func(f *fixture, u user, directory string) (string, error){
		"truncation": func(f *fixture, u user, directory string) (string, error) {
			return directory, u.Truncate(f.ctx, directory+"/large", 0)
		},
		"truncation below": func(f *fixture, u user, directory string) (string, error) {
			return "show", u.Truncate(f.ctx, directory+"/large", 0)
		},
		"removal above": func(f *fixture, u user, directory string) (string, error) {
			return directory, u.Unlink(f.ctx, "show/a/other")
		},
		"move of the directory": func(f *fixture, u user, directory string) (string, error) {
			return "outside", u.Rename(f.ctx, directory, "outside")
		},
		"move of an ancestor": func(f *fixture, u user, _ string) (string, error) {
			return "outside/b/c", u.Rename(f.ctx, "show/a", "outside")
		},
		"higher limit": func(f *fixture, u user, directory string) (string, error) {
			return directory, u.SetQuota(f.ctx, "show", client.Quota{MaxBytes: 2000})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runBelowQuota(t, func(t *testing.T, f *fixture, u user, directory string) {
				f.Network.SetDelay(time.Millisecond, 5*time.Millisecond)
				f.createSized(u, "show/a/other", 450)
				f.waitForRefusal(u, directory, usageDelay)
				time.Sleep(5 * time.Second)
				require.ErrorIs(t, getError(u.Create(f.ctx, directory+"/new", 0o644)), syscall.EDQUOT)
				require.ErrorIs(t, getError(u.Create(f.ctx, "show/new", 0o644)), syscall.EDQUOT)
				directory, err := change(f, u, directory)
				require.NoError(t, err)
				f.createSized(u, directory+"/new", 200)
			})
		})
	}
}

// An audit takes several requests' timeouts, since a decrease is on its way in each round.
func TestQuotaRefusesAfterAnAuditThatOutlastsARequest(t *testing.T) {
	runBelowQuota(t, func(t *testing.T, f *fixture, u user, directory string) {
		f.check(u.Create(f.ctx, "show/own", 0o644))
		require.NoError(t, u.Truncate(f.ctx, directory+"/large", 549))
		f.Network.SetDelay(50*time.Millisecond, 50*time.Millisecond)
		for range 2 {
			elapsed := measure(func() { require.ErrorIs(t, u.Truncate(f.ctx, "show/own", 500), syscall.EDQUOT) })
			require.Less(t, elapsed, 10*time.Second)
		}
	})
}

func TestAuditIsShortAfterADeepTreeIsRemoved(t *testing.T) {
	runBelowQuota(t, func(t *testing.T, f *fixture, u user, directory string) {
		f.check(u.Create(f.ctx, "show/own", 0o644))
		for range 30 {
			directory += "/d"
			f.createRemoteDirectory(u, directory)
		}
		time.Sleep(2 * usageDelay)
		f.removeTree(u, "show/a/b/c/d")
		time.Sleep(usageDelay)
		f.Network.SetDelay(10*time.Millisecond, 10*time.Millisecond)
		require.Less(t, measure(func() { require.ErrorIs(t, u.Truncate(f.ctx, "show/own", 500), syscall.EDQUOT) }), 500*time.Millisecond)
	})
}

// A report from below brings a moved directory to a local new parent, while its own report is still withheld.
func TestQuotaHasSpaceAfterAFileLeavesAMovedDirectory(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 3}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		sequence := f.check(u.Mkdir(f.ctx, "sequence", 0o777))
		f.createRemoteDirectory(u, "sequence/staging")
		require.NoError(t, u.Rename(f.ctx, "sequence/staging", "staging"))
		f.createDirectoryIn(u, "staging/shot", sequence.Inode)
		f.check(u.Mkdir(f.ctx, "staging/shot/logs", 0o777))
		f.createSized(u, "staging/shot/cache", 600)
		require.NoError(t, u.SetQuota(f.ctx, "sequence", client.Quota{MaxBytes: 1000}))
		time.Sleep(usageDelay)
		require.NoError(t, u.Rename(f.ctx, "staging/shot", "sequence/shot"))
		f.check(u.Create(f.ctx, "sequence/shot/logs/log", 0o644))
		time.Sleep(1500 * time.Millisecond)
		require.NoError(t, u.Rename(f.ctx, "sequence/shot/cache", "sequence/cache"))
		f.requireSpace(u, []string{"sequence"}, 100, func() { time.Sleep(30 * time.Millisecond) })
	})
}

func TestQuotaIsExactForAnOwnFileInAnotherPartition(t *testing.T) {
	for _, isQuotaSetLater := range []bool{false, true} {
		t.Run(fmt.Sprint("isQuotaSetLater=", isQuotaSetLater), func(t *testing.T) {
			runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 3}, func(t *testing.T, f *fixture) {
				u := f.open(client.Config{})
				f.check(u.Mkdir(f.ctx, "show", 0o777))
				f.createRemoteDirectory(u, "show/remote")
				f.createSized(u, "show/remote/file", 100)
				f.createSized(u, "show/local", 300)
				require.NoError(t, u.Rename(f.ctx, "show/remote/file", "show/file"))
				if isQuotaSetLater {
					time.Sleep(usageDelay)
				}
				require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxBytes: 1000}))
				time.Sleep(3 * time.Second)
				require.ErrorIs(t, u.Truncate(f.ctx, "show/file", 701), syscall.EDQUOT)
				require.NoError(t, u.Truncate(f.ctx, "show/file", 600))
				require.ErrorIs(t, u.Truncate(f.ctx, "show/file", 701), syscall.EDQUOT)
				require.NoError(t, u.Truncate(f.ctx, "show/local", 200))
				require.NoError(t, u.Truncate(f.ctx, "show/file", 800))

				require.NoError(t, u.Unlink(f.ctx, "show/file"))
				require.NoError(t, u.Truncate(f.ctx, "show/local", 201))
				time.Sleep(3 * time.Second)
				require.ErrorIs(t, u.RestoreTrash(f.ctx, "show/file", client.RestoreOptions{}), syscall.EDQUOT)
			})
		})
	}
}

func TestQuotaCountsTheRestoreOfAnOpenFile(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		require.NoError(t, u.SetQuota(f.ctx, "/", client.Quota{MaxInodes: 1}))
		require.NoError(t, u.UnlinkAndRetain(f.ctx, client.RootInode, "open", f.check(u.Create(f.ctx, "open", 0o644)).Inode))
		f.check(u.Create(f.ctx, "new", 0o644))
		require.ErrorIs(t, u.RestoreTrash(f.ctx, "open", client.RestoreOptions{}), syscall.EDQUOT)
	})
}

func TestInodeQuotaAdmitsARestoreAsACreate(t *testing.T) {
	const quota, directoryCount = 100, 8
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 4, InodeQuota: quota}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		createTree := func(root string, fileCount int) {
			for index := range directoryCount * fileCount {
				directory := fmt.Sprint(root, "/", index%directoryCount)
				f.check(u.MkdirAll(f.ctx, directory, 0o777))
				f.check(u.Create(f.ctx, fmt.Sprint(directory, "/", index), 0o644))
			}
		}
		countInodes := func() uint64 {
			time.Sleep(usageDelay)
			usage, err := u.GetUsage(f.ctx, "/")
			require.NoError(t, err)
			return usage.InodeCount + 1
		}
		createTree("first", 8)
		f.removeTree(u, "first")
		time.Sleep(5 * time.Second)
		createTree("second", 8)
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, u.RestoreTrash(f.ctx, "first", client.RestoreOptions{}), syscall.EDQUOT)
		require.EqualValues(t, quota, countInodes())

		// Each partition refuses a create, and has that threshold stored when there is space again.
		for index := range directoryCount {
			require.ErrorIs(t, getError(u.Create(f.ctx, fmt.Sprint("second/", index, "/refused"), 0o644)), syscall.EDQUOT)
		}
		require.NoError(t, u.Rename(f.ctx, "second", "third"))
		f.removeTree(u, "third")
		time.Sleep(5 * time.Second)
		require.NoError(t, u.RestoreTrash(f.ctx, "first", client.RestoreOptions{}))
		require.EqualValues(t, 2+directoryCount*9, countInodes())
	})
}

func TestInodeQuotaAdmitsARestoreInAPartitionThatHasRefusedACreate(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 2, InodeQuota: 20}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createRemoteDirectory(u, "removed")
		f.createDirectoryIn(u, "beside", f.check(u.Stat(f.ctx, "removed")).Inode)
		require.NoError(t, u.Rmdir(f.ctx, "removed"))
		time.Sleep(5 * time.Second)
		for index := range 18 {
			f.check(u.Create(f.ctx, fmt.Sprint(index), 0o644))
		}
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, getError(u.Create(f.ctx, "beside/refused", 0o644)), syscall.EDQUOT)
		require.ErrorIs(t, u.RestoreTrash(f.ctx, "removed", client.RestoreOptions{}), syscall.EDQUOT)
		require.NoError(t, u.Unlink(f.ctx, "0"))
		time.Sleep(5 * time.Second)
		require.NoError(t, u.RestoreTrash(f.ctx, "removed", client.RestoreOptions{}))
	})
}

func TestUsageFollowsEachNameOfAFileAfterALoadAndARecount(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 3}, func(t *testing.T, f *fixture) {
		source, names := f.open(client.Config{}), []string{"a/1", "b/1", "b/2", "a/2", "a/3"}
		f.check(source.Mkdir(f.ctx, "a", 0o777))
		f.createRemoteDirectory(source, "b")
		f.createSized(source, names[0], 5000)
		for _, name := range names[1:] {
			f.check(source.Link(f.ctx, names[0], name))
		}
		loaded := f.loadCopy(source, fileSystemName, "loaded")
		require.NoError(t, source.RecountUsage(f.ctx))
		time.Sleep(usageDelay)
		for _, name := range names {
			for _, u := range []user{source, loaded} {
				require.NoError(t, u.Unlink(f.ctx, name))
				time.Sleep(5 * time.Second)
				f.requireUsageEqualsWalk(u)
			}
		}
		f.RequireConsistent()
	})
}

// The calls share their checks and audits, or they would wait for hundreds in turn.
func TestQuotaRefusesManyConcurrentCalls(t *testing.T) {
	runBelowQuota(t, func(t *testing.T, f *fixture, u user, directory string) {
		f.createSized(u, "show/other", 450)
		f.waitForRefusal(u, directory, usageDelay)
		f.Network.SetDelay(time.Millisecond, 2*time.Millisecond)
		errs := make([]error, 300)
		require.Less(t, measure(func() {
			var calls sync.WaitGroup
			for index := range errs {
				name := fmt.Sprint([]string{"show", directory}[index%2], "/", index)
				if index%4 < 2 {
					calls.Go(func() { _, errs[index] = u.Create(f.ctx, name, 0o644) })
				} else {
					calls.Go(func() { _, errs[index] = u.Mkdir(f.ctx, name, 0o755) })
				}
			}
			calls.Wait()
		}), 2*time.Second)
		for _, err := range errs {
			require.ErrorIs(t, err, syscall.EDQUOT)
		}
	})
}
