package client_test

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/testing/history"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// usageDelay exceeds the time in which the reports of these tests' trees reach the root.
const usageDelay = 30 * time.Second

// requireUsageEqualsWalk accepts any one of its directories for a file with several links.
func (f *fixture) requireUsageEqualsWalk(u user) {
	f.t.Helper()
	require.NoError(f.t, history.CheckUsage(f.ctx, u.FileSystem))
}

// changeRandomly makes changes of every kind that usage follows. Many fail, since other clients change the same names.
func (f *fixture) changeRandomly(u user, random *rand.Rand, count int) {
	getPath := func(lastNames string) string {
		var names []string
		for range random.IntN(4) {
			names = append(names, string("abc"[random.IntN(3)]))
		}
		return path.Join(append(names, string(lastNames[random.IntN(len(lastNames))]))...)
	}
	for range count {
		file, directory := getPath("stuvwxyz"), getPath("abc")
		switch random.IntN(12) {
		case 0, 1:
			_, _ = u.MkdirAll(f.ctx, directory, 0o755)
		case 2, 3:
			_, _ = u.Mknod(f.ctx, file, client.Node{Initial: client.AttributeChange{Fields: client.FieldSize, Size: random.Uint64N(1000)}})
		case 4:
			_ = u.Truncate(f.ctx, file, random.Int64N(1000))
		case 5:
			_, _ = u.Link(f.ctx, file, getPath("stuvwxyz"))
		case 6:
			_ = u.RenameAt(f.ctx, client.RootInode, file, client.RootInode, getPath("abcstuvwxyz"), client.RenameOptions{Exchange: random.IntN(3) == 0})
		case 7:
			_ = u.Rename(f.ctx, directory, getPath("abc"))
		case 8:
			_ = u.Unlink(f.ctx, file)
		case 9:
			_ = u.Rmdir(f.ctx, directory)
		case 10:
			_, _ = u.Symlink(f.ctx, "/absent", file)
		default:
			_ = u.RestoreTrash(f.ctx, getPath("abcstuvwxyz"), client.RestoreOptions{})
		}
		time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
	}
}

func TestUsageEqualsAWalkAfterChangesAndFailovers(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
				f.Network.SetDelay(time.Millisecond, 10*time.Millisecond)
				u := f.open(client.Config{})
				for round := range uint64(3) {
					var workers sync.WaitGroup
					for index := range uint64(3) {
						worker := f.open(client.Config{})
						workers.Go(func() { f.changeRandomly(worker, rand.New(rand.NewPCG(seed, 3*round+index)), 150) })
					}
					for _, node := range f.Servers() {
						time.Sleep(2 * time.Second)
						node.Kill()
						time.Sleep(time.Second)
						node.Start()
					}
					workers.Wait()
					time.Sleep(usageDelay)
					f.requireUsageEqualsWalk(u)
				}
				require.NoError(t, u.RecountUsage(f.ctx))
				time.Sleep(usageDelay)
				f.requireUsageEqualsWalk(u)
				f.RequireConsistent()
			})
		})
	}
}

// A claim is read in the directory's partition, and applied later in the inode's.
func TestRecountBesideRenamesChargesNoFormerDirectory(t *testing.T) {
	const directoryCount, fileCount = 6, 40
	for _, linkCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprint("linkCount=", linkCount), func(t *testing.T) {
			runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 4}, func(t *testing.T, f *fixture) {
				u, names := f.open(client.Config{}), make([]string, fileCount*linkCount)
				for index := range directoryCount {
					f.createRemoteDirectory(u, fmt.Sprint(index))
				}
				for index := range names {
					if names[index] = fmt.Sprint(index%5, "/", index); index < fileCount {
						f.createSized(u, names[index], 1<<index)
					} else {
						f.check(u.Link(f.ctx, names[index%fileCount], names[index]))
					}
				}
				require.NoError(t, u.SetQuota(f.ctx, "/", client.Quota{MaxInodes: 1000})) // Busy partitions then start their scan within a second.
				time.Sleep(2 * time.Second)
				f.Network.SetDelay(time.Millisecond, 10*time.Millisecond)
				var movers errgroup.Group
				for index := range names {
					// The movers end in turn, since a later rename can correct a wrong charge.
					random, deadline := rand.New(rand.NewPCG(uint64(index), 0)), time.Now().Add(time.Duration(30+index%fileCount)*40*time.Millisecond)
					movers.Go(func() (err error) {
						for ; err == nil && time.Now().Before(deadline); time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond) {
							former := names[index]
							names[index] = fmt.Sprint(random.IntN(directoryCount), "/", index)
							err = u.Rename(f.ctx, former, names[index])
						}
						return err
					})
				}
				for range 8 {
					require.NoError(t, u.RecountUsage(f.ctx))
					time.Sleep(50 * time.Millisecond)
				}
				require.NoError(t, movers.Wait())
				for ; len(names) > 0; names = names[fileCount:] {
					time.Sleep(usageDelay)
					f.requireUsageEqualsWalk(u)
					for _, name := range names[:fileCount] {
						require.NoError(t, u.Unlink(f.ctx, name))
					}
				}
			})
		})
	}
}

// createDistantDirectory returns the path of a directory that is three partitions away from /show.
func (f *fixture) createDistantDirectory(u user) string {
	f.check(u.Mkdir(f.ctx, "show", 0o777))
	for _, name := range []string{"show/a", "show/a/b", "show/a/b/c"} {
		f.createRemoteDirectory(u, name)
	}
	return "show/a/b/c"
}

func TestQuotaIsExactInItsOwnDirectory(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 1}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		directory := f.check(u.Mkdir(f.ctx, "shot", 0o777))
		require.ErrorIs(t, u.WithCredentials(client.Credentials{UID: 1}).SetQuota(f.ctx, "shot", client.Quota{MaxInodes: 9}), syscall.EPERM)
		quota := client.Quota{MaxBytes: 1000, MaxInodes: 2}
		require.NoError(t, u.SetQuota(f.ctx, "shot", quota))
		f.check(u.Create(f.ctx, "shot/1", 0o644))
		f.check(u.Create(f.ctx, "shot/2", 0o644))
		require.ErrorIs(t, u.SetQuota(f.ctx, "shot/1", quota), syscall.ENOTDIR)
		require.ErrorIs(t, getError(u.Create(f.ctx, "shot/3", 0o644)), syscall.EDQUOT)
		require.ErrorIs(t, getError(u.Mkdir(f.ctx, "shot/3", 0o755)), syscall.EDQUOT)
		require.NoError(t, u.Truncate(f.ctx, "shot/1", 1000))
		require.ErrorIs(t, u.Truncate(f.ctx, "shot/2", 1), syscall.EDQUOT)
		require.NoError(t, u.Truncate(f.ctx, "shot/1", 999))
		require.NoError(t, u.Unlink(f.ctx, "shot/2"))
		f.check(u.Create(f.ctx, "shot/3", 0o644))
		require.ErrorIs(t, u.RestoreTrash(f.ctx, "shot/2", client.RestoreOptions{}), syscall.EDQUOT)

		quotas, err := u.ListQuotas(f.ctx)
		require.NoError(t, err)
		require.Len(t, quotas, 1)
		require.Equal(t, []any{directory.Inode, uint64(999), uint64(2), quota}, []any{quotas[0].Inode, quotas[0].Bytes, quotas[0].InodeCount, quotas[0].Quota})
		require.NoError(t, u.SetQuota(f.ctx, "shot", client.Quota{}))
		f.check(u.Create(f.ctx, "shot/4", 0o644))
	})
}

func TestQuotaReachesDistantDirectoriesAndEnds(t *testing.T) {
	const limit, createInterval = 1000, 10 * time.Millisecond
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 6}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		directory := f.createDistantDirectory(u)
		require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxInodes: limit}))
		time.Sleep(usageDelay)
		createdCount := 0
		createNext := func() error { return getError(u.Create(f.ctx, path.Join(directory, fmt.Sprint(createdCount)), 0o644)) }
		for ; createdCount < 10*limit && createNext() == nil; createdCount++ {
			time.Sleep(createInterval)
		}
		t.Logf("the quota was exceeded for %v", time.Duration(createdCount+3-limit)*createInterval)
		require.ErrorIs(t, createNext(), syscall.EDQUOT)
		require.GreaterOrEqual(t, createdCount+3, limit)
		require.Less(t, time.Duration(createdCount-limit)*createInterval, 3*2*time.Second, "two seconds for each partition on the way")
		f.check(u.Create(f.ctx, "outside", 0o644))

		// No refused call is needed for the directory to learn that there is space again.
		require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxInodes: 10 * limit}))
		time.Sleep(5 * time.Second)
		require.NoError(t, createNext())
		createdCount++

		require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxInodes: 1}))
		for range 100 {
			_, createdCount = createNext(), createdCount+1
			time.Sleep(100 * time.Millisecond)
		}
		require.ErrorIs(t, createNext(), syscall.EDQUOT)
		require.NoError(t, u.Rename(f.ctx, "show/a", "a"))
		time.Sleep(8 * time.Second)
		f.check(u.Create(f.ctx, "a/b/c/moved", 0o644))
	})
}

func TestMoveWithinAQuotaIsNotCountedTwice(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 6}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		moved := f.createDistantDirectory(u) + "/d"
		f.createRemoteDirectory(u, moved)
		f.check(u.Create(f.ctx, moved+"/file", 0o644))
		require.NoError(t, u.Truncate(f.ctx, moved+"/file", 1000))
		time.Sleep(usageDelay)
		require.NoError(t, u.Rename(f.ctx, moved, "show/d"))
		var usage client.DirectoryUsage
		for range 200 {
			time.Sleep(50 * time.Millisecond)
			usage, _ = u.GetUsage(f.ctx, "show")
			require.LessOrEqual(t, usage.Bytes, uint64(1000))
		}
		require.EqualValues(t, 1000, usage.Bytes)
	})
}

// runBelowQuota gives /show a quota of 1000 bytes, of which the file "large" in directory has 550.
func runBelowQuota(t *testing.T, test func(t *testing.T, f *fixture, u user, directory string)) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 6}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		directory := f.createDistantDirectory(u)
		f.createSized(u, directory+"/large", 550)
		require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxBytes: 1000}))
		time.Sleep(usageDelay)
		test(t, f, u, directory)
	})
}

func (f *fixture) createSized(u user, name string, size int64) {
	f.t.Helper()
	f.check(u.Create(f.ctx, name, 0o644))
	require.NoError(f.t, u.Truncate(f.ctx, name, size))
}

// requireSpace adds one byte to each directory and removes it again, stepCount times. It calls step before each.
func (f *fixture) requireSpace(u user, directories []string, stepCount int, step func()) {
	f.t.Helper()
	for range stepCount {
		step()
		for _, directory := range directories {
			f.createSized(u, directory+"/probe", 1)
			require.NoError(f.t, u.Unlink(f.ctx, directory+"/probe"))
		}
	}
}

func TestQuotaCountsNothingTwice(t *testing.T) {
	for name, change := range map[string]func(f *fixture, u user, directory string) error{
		"moved file": func(f *fixture, u user, directory string) error {
			return u.Rename(f.ctx, directory+"/large", "show/large")
		},
		"removed file": func(f *fixture, u user, directory string) error {
			defer f.createSized(u, "show/large", 550)
			return u.Unlink(f.ctx, directory+"/large")
		},
		"truncated file": func(f *fixture, u user, directory string) error {
			defer f.createSized(u, "show/large", 550)
			return u.Truncate(f.ctx, directory+"/large", 0)
		},
		"linked file": func(f *fixture, u user, directory string) error {
			f.check(u.Link(f.ctx, directory+"/large", "show/large"))
			return u.Unlink(f.ctx, directory+"/large")
		},
		"directory that has left": func(f *fixture, u user, directory string) error {
			defer f.createSized(u, "show/large", 550)
			return u.Rename(f.ctx, directory, "outside")
		},
		"moved directory, and its file": func(f *fixture, u user, directory string) error {
			return cmp.Or(u.Rename(f.ctx, directory, "show/c"), u.Rename(f.ctx, "show/c/large", "show/a/large"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runBelowQuota(t, func(t *testing.T, f *fixture, u user, directory string) {
				require.NoError(t, change(f, u, directory))
				f.requireSpace(u, []string{"show", "show/a"}, 100, func() { time.Sleep(50 * time.Millisecond) })
			})
		})
	}
}

// The file never rests, so no report of a directory is current when it arrives.
func TestQuotaHasSpaceWhileAFileKeepsMoving(t *testing.T) {
	runBelowQuota(t, func(t *testing.T, f *fixture, u user, directory string) {
		f.Network.SetDelay(time.Millisecond, 10*time.Millisecond)
		random, directories := rand.New(rand.NewPCG(1, 0)), []string{"show", "show/a", "show/a/b", directory}
		var faults sync.WaitGroup
		defer faults.Wait()
		faults.Go(func() {
			for _, node := range f.Servers() {
				time.Sleep(15 * time.Second)
				node.Kill()
				time.Sleep(time.Second)
				node.Start()
			}
		})
		f.requireSpace(u, directories, 120, func() {
			next := directories[random.IntN(len(directories))]
			require.NoError(t, u.Rename(f.ctx, directory+"/large", next+"/large"))
			directory = next
			time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
		})
	})
}

func TestQuotaIsExactForOwnFilesBesideSubdirectories(t *testing.T) {
	runBelowQuota(t, func(t *testing.T, f *fixture, u user, _ string) {
		f.createSized(u, "show/removed", 300)
		require.ErrorIs(t, u.Truncate(f.ctx, "show/removed", 451), syscall.EDQUOT)
		require.NoError(t, u.Unlink(f.ctx, "show/removed"))
		f.createSized(u, "show/own", 300)
		require.ErrorIs(t, u.RestoreTrash(f.ctx, "show/removed", client.RestoreOptions{}), syscall.EDQUOT)
		require.NoError(t, u.Truncate(f.ctx, "show/own", 450))
		require.ErrorIs(t, getError(u.Mkdir(f.ctx, "show/directory", 0o755)), syscall.EDQUOT)
	})
}

func TestQuotaHoldsWhileAFileKeepsMoving(t *testing.T) {
	runBelowQuota(t, func(t *testing.T, f *fixture, u user, directory string) {
		require.NoError(t, u.Rename(f.ctx, directory+"/large", "show/a/large"))
		f.createSized(u, directory+"/moving", 10)
		require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxBytes: 400}))
		directories := []string{directory, "show/a/b"}
		for index := range 200 {
			require.NoError(t, u.Rename(f.ctx, directories[index%2]+"/moving", directories[1-index%2]+"/moving"))
			time.Sleep(100 * time.Millisecond)
			if index >= 100 {
				require.ErrorIs(t, getError(u.Create(f.ctx, directory+"/new", 0o644)), syscall.EDQUOT)
			}
		}
	})
}

// A decrease that reaches a removed directory is dropped, so the report of that removal must precede the audit's result.
func TestAuditIncludesADirectoryThatIsRemovedMeanwhile(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 3}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		require.NoError(t, u.SetQuota(f.ctx, "/", client.Quota{MaxBytes: 1000}))
		createLocalDirectory := func(name string) {
			for f.getPartition(f.check(u.Mkdir(f.ctx, name, 0o777)).Inode).Id != f.getPartition(inode.Root).Id {
				require.NoError(t, u.Rmdir(f.ctx, name))
			}
		}
		createLocalDirectory("show")
		f.Network.SetDelay(10*time.Millisecond, 10*time.Millisecond)
		for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 10 * time.Millisecond {
			createLocalDirectory("show/near")
			f.createRemoteDirectory(u, "show/near/far")
			f.createSized(u, "show/near/far/large", 550)
			time.Sleep(5*time.Second + rand.N(time.Second))
			// This change starts a round of reports, so the next one is a second away.
			require.NoError(t, u.Truncate(f.ctx, "show/near/far/large", 551))
			time.Sleep(150 * time.Millisecond)
			require.NoError(t, u.Unlink(f.ctx, "show/near/far/large"))
			require.NoError(t, u.Rmdir(f.ctx, "show/near/far"))
			removed := make(chan error, 1)
			time.AfterFunc(delay, func() { removed <- u.Rmdir(f.ctx, "show/near") })
			_, err := u.Mknod(f.ctx, "large", client.Node{Initial: client.AttributeChange{Fields: client.FieldSize, Size: 550}})
			require.NoError(t, errors.Join(err, <-removed), delay)
			require.NoError(t, u.Unlink(f.ctx, "large"))
		}
	})
}

// Each growth is audited, and the audit of one that has succeeded must not refuse the next.
func TestQuotaTakesALargeFileAfterEachRemoval(t *testing.T) {
	runBelowQuota(t, func(t *testing.T, f *fixture, u user, directory string) {
		require.ErrorIs(t, getError(u.Mknod(f.ctx, "show/large", client.Node{Initial: client.AttributeChange{Fields: client.FieldSize, Size: 550}})), syscall.EDQUOT)
		for index := range 20 {
			require.NoError(t, u.Unlink(f.ctx, directory+"/large"))
			f.createSized(u, "show/large", 550)
			require.NoError(t, u.Rename(f.ctx, "show/large", directory+"/large"))
			time.Sleep(time.Duration(index) * 200 * time.Millisecond)
		}
	})
}

func TestQuotaIsEnforcedInABusyPartition(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 6}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.Mkdir(f.ctx, "show", 0o777))
		f.createRemoteDirectory(u, "show/shot")
		for index := range 30 { // The partition of the shot is busy, and has just reported.
			f.check(u.Create(f.ctx, fmt.Sprint("show/shot/", index), 0o644))
			time.Sleep(10 * time.Millisecond)
		}
		require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxInodes: 10}))
		start := time.Now()
		for index := 30; getError(u.Create(f.ctx, fmt.Sprint("show/shot/", index), 0o644)) == nil; index++ {
			time.Sleep(10 * time.Millisecond)
			require.Less(t, time.Since(start), 2*time.Second)
		}
	})
}

func TestUsageOfHugeFilesDoesNotWrapAround(t *testing.T) {
	runBelowQuota(t, func(t *testing.T, f *fixture, u user, directory string) {
		requireBytes := func(expected uint64) {
			time.Sleep(usageDelay)
			usage, err := u.GetUsage(f.ctx, "show")
			require.NoError(t, err)
			require.Equal(t, expected, usage.Bytes)
			f.RequireConsistent()
		}
		for index := range 8 {
			f.createSized(u, fmt.Sprint(directory, "/", index), 1<<62)
		}
		f.createSized(u, "show/a/file", 10)
		requireBytes(math.MaxUint64)
		require.ErrorIs(t, getError(u.Create(f.ctx, "show/new", 0o644)), syscall.EDQUOT)
		for index := range 8 {
			require.NoError(t, u.Unlink(f.ctx, fmt.Sprint(directory, "/", index)))
		}
		requireBytes(560)
		f.check(u.Create(f.ctx, directory+"/new", 0o644))
	})
}

func TestUsageNeedsPermissionToList(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		root := f.open(client.Config{})
		other := root.WithCredentials(client.Credentials{UID: 1})
		f.check(root.Mkdir(f.ctx, "show", 0o711))
		private := f.check(root.Mkdir(f.ctx, "show/private", 0o700))
		require.ErrorIs(t, getError(other.GetUsage(f.ctx, "show")), syscall.EACCES)
		require.NoError(t, root.SetQuota(f.ctx, "show", client.Quota{MaxInodes: 5}))
		quotas, err := other.FindQuotas(f.ctx, private.Inode)
		require.NoError(t, err)
		require.Equal(t, client.Quota{MaxInodes: 5}, quotas[0].Quota)
		found, err := root.FindDirectoryPath(f.ctx, private.Inode)
		require.NoError(t, err)
		require.Equal(t, "/show/private", found)
	})
}
