package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func (f *fixture) createAll(fileSystem *client.FileSystem, paths ...string) {
	for _, path := range paths {
		if path[len(path)-1] == '/' {
			f.check(fileSystem.Mkdir(f.ctx, path, 0o777))
		} else {
			f.check(fileSystem.Create(f.ctx, path, 0o666))
		}
	}
}

// restoreAndCount returns the count of omitted names.
func (f *fixture) restoreAndCount(fileSystem *client.FileSystem, path string, options client.RestoreOptions) int {
	var omittedCount atomic.Int64
	options.ReportOmitted = func(count int) { omittedCount.Add(int64(count)) }
	require.NoError(f.t, fileSystem.RestoreTrash(f.ctx, path, options))
	return int(omittedCount.Load())
}

func TestRestoreOmitsWhatPrecededTheRemoval(t *testing.T) {
	for name, usesOtherClient := range map[string]bool{"one client": false, "two clients": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
				u := f.open(client.Config{})
				remover := u
				f.createAll(u.FileSystem, "shot/", "shot/db", "shot/journal", "shot/tmp/", "shot/tmp/lock", "shot/old/", "shot/old/frame", "shot/z/", "shot/z/frame")
				require.NoError(t, u.Unlink(f.ctx, "shot/journal"))
				require.NoError(t, u.Unlink(f.ctx, "shot/tmp/lock"))
				f.removeTree(u, "shot/old")
				expected := f.describeTree(u, "shot")
				if usesOtherClient {
					remover = f.open(client.Config{})
				} else {
					time.Sleep(time.Second)
				}
				f.removeTree(remover, "shot")
				for _, path := range []string{"shot", "shot", "/"} {
					require.Equal(t, 3, f.restoreAndCount(u.FileSystem, path, client.RestoreOptions{}))
					require.Equal(t, expected, f.describeTree(u, "shot"), path)
				}
				require.Zero(t, f.restoreAndCount(u.FileSystem, "shot", client.RestoreOptions{All: true}))
				require.Len(t, f.describeTree(u, "shot"), len(expected)+4)
			})
		})
	}
}

func TestSlowRemovalBesideListingsIsOneRemoval(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createAll(u.FileSystem, "shot/", "shot/a", "shot/b", "shot/sub/", "shot/z")
		for index := range 10 {
			f.createAll(u.FileSystem, fmt.Sprint("shot/sub/", index))
		}
		expected := f.describeTree(u, "shot")
		require.NoError(t, u.Unlink(f.ctx, "shot/a"))
		time.Sleep(time.Minute)
		require.NoError(t, getError(u.WithProcessID(7).ReadDir(f.ctx, "shot")))
		require.NoError(t, u.Unlink(f.ctx, "shot/b"))
		for index := range 10 {
			require.NoError(t, u.Unlink(f.ctx, fmt.Sprint("shot/sub/", index)))
			time.Sleep(200 * time.Millisecond)
			f.describeTree(u, "shot")
		}
		require.NoError(t, u.Rmdir(f.ctx, "shot/sub"))
		f.removeTree(u, "shot")
		require.Zero(t, f.restoreAndCount(u.FileSystem, "shot", client.RestoreOptions{}))
		require.Equal(t, expected, f.describeTree(u, "shot"))
	})
}

// removeNames is an rm -r of root that skips the names for which isSelected is false, and is interrupted before stopPath.
func (f *fixture) removeNames(fileSystem *client.FileSystem, root, stopPath string, isSelected func(path string) bool) (isComplete bool) {
	entries, err := fileSystem.ReadDir(f.ctx, root)
	require.NoError(f.t, err)
	for _, entry := range entries {
		switch path := root + "/" + entry.Name(); {
		case path == stopPath || entry.IsDir() && !f.removeNames(fileSystem, path, stopPath, isSelected):
			return false
		case !entry.IsDir() && isSelected(path):
			require.NoError(f.t, fileSystem.Unlink(f.ctx, path))
		}
	}
	if isSelected(root) {
		require.NoError(f.t, fileSystem.Rmdir(f.ctx, root))
	}
	return true
}

func selectAll(string) bool { return true }

var shotPaths = []string{"shot/", "shot/a/", "shot/a/2", "shot/a/1", "shot/a/x/", "shot/a/x/1", "shot/a/x/2", "shot/b", "shot/c/", "shot/c/1", "shot/c/2", "shot/d", "shot/e"}

func TestInterruptedAndRepeatedRemovalIsOneRemoval(t *testing.T) {
	for _, stopPaths := range [][]string{{"shot/a/2"}, {"shot/a/x/2"}, {"shot/b"}, {"shot/e"}, {"shot/a/x/1", "shot/c/2", "shot/e"}} {
		for name, usesOtherClient := range map[string]bool{"one client": false, "other clients": true} {
			t.Run(fmt.Sprint(name, stopPaths), func(t *testing.T) {
				runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
					u := f.open(client.Config{})
					f.createAll(u.FileSystem, append(shotPaths, "shot/0", "shot/00/", "shot/00/1")...)
					// These are ls, rm of the first file, and rm -r of the first subdirectory.
					require.NoError(t, getError(u.WithProcessID(1).ReadDir(f.ctx, "shot")))
					require.NoError(t, u.WithProcessID(2).Unlink(f.ctx, "shot/0"))
					f.removeNames(u.WithProcessID(3), "shot/00", "", selectAll)
					expected := f.describeTree(u, "shot")
					for index, stopPath := range append(stopPaths, "") {
						remover := u
						if time.Sleep(time.Minute); usesOtherClient {
							remover = f.open(client.Config{})
						}
						f.removeNames(remover.WithProcessID(uint32(10+index)), "shot", stopPath, selectAll)
					}
					for _, path := range []string{"shot", "shot", "/"} {
						require.Equal(t, 2, f.restoreAndCount(u.FileSystem, path, client.RestoreOptions{}))
						require.Equal(t, expected, f.describeTree(u, "shot"), path)
					}
				})
			})
		}
	}
}

func TestRemovalsByTwoClientsInTurnAreOneRemoval(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createAll(u.FileSystem, "shot/", "shot/c", "shot/b", "shot/d", "shot/a")
		expected := f.describeTree(u, "shot")
		removers := []*client.FileSystem{u.WithProcessID(1), f.open(client.Config{}).WithProcessID(1)}
		for _, remover := range removers {
			require.NoError(t, getError(remover.ReadDir(f.ctx, "shot")))
		}
		for index, name := range []string{"a", "b", "c", "d"} {
			require.NoError(t, removers[index/2].Unlink(f.ctx, "shot/"+name))
		}
		require.NoError(t, removers[1].Rmdir(f.ctx, "shot"))
		require.Zero(t, f.restoreAndCount(u.FileSystem, "shot", client.RestoreOptions{}))
		require.Equal(t, expected, f.describeTree(u, "shot"))
	})
}

func TestRecursiveRemovalInAnyOrderIsContinuedByItsRepetition(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createAll(u.FileSystem, shotPaths...)
		expected := f.describeTree(u, "shot")
		f.removeNames(f.open(client.Config{}).WithRecursiveRemoval(), "shot", "", func(path string) bool { return path == "shot/c/2" || path == "shot/e" })
		f.removeNames(f.open(client.Config{}).WithProcessID(1), "shot", "", selectAll)
		require.Zero(t, f.restoreAndCount(u.FileSystem, "shot", client.RestoreOptions{}))
		require.Equal(t, expected, f.describeTree(u, "shot"))
	})
}

// The removals of a batch have one time, and each advances that of the directory by a nanosecond.
func TestInterruptedRemovalInBatchesIsContinued(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u, remover := f.open(client.Config{}), f.open(client.Config{}).WithRecursiveRemoval()
		directory, names := f.check(u.Mkdir(f.ctx, "shot", 0o777)).Inode, generateNames("frame", 100)
		f.requireCreated(u.CreateBatch(f.ctx, directory, getCreateRequests(names)))
		expected := f.describeTree(u, "shot")
		require.NoError(t, getError(remover.ReadDir(f.ctx, "shot")))
		require.NoError(t, cmp.Or(remover.UnlinkBatch(f.ctx, directory, names[:90])...))
		f.removeNames(u.WithProcessID(1), "shot", "", selectAll)
		require.Zero(t, f.restoreAndCount(u.FileSystem, "shot", client.RestoreOptions{}))
		require.Equal(t, expected, f.describeTree(u, "shot"))
	})
}

func TestSelectiveRemovalIsNoInterruptedOne(t *testing.T) {
	for name, removeSelectively := range map[string]func(*fixture, *client.FileSystem){
		"it skips a file": func(f *fixture, fileSystem *client.FileSystem) {
			f.removeNames(fileSystem.WithProcessID(1), "shot", "", func(path string) bool { return path == "shot/b" || path == "shot/e" })
		},
		"it starts above the tree": func(f *fixture, fileSystem *client.FileSystem) {
			f.removeNames(fileSystem.WithProcessID(1), ".", "", func(path string) bool { return path == "./shot/b" || path == "./shot/c/1" })
		},
		"it rotates its own files": func(f *fixture, fileSystem *client.FileSystem) {
			f.createAll(fileSystem.WithProcessID(1), "shot/f")
			f.removeNames(fileSystem.WithProcessID(1), "shot", "", func(path string) bool { return path == "shot/b" || path == "shot/d" })
		},
		"it skips a later file with an earlier name": func(f *fixture, fileSystem *client.FileSystem) {
			f.createAll(fileSystem, "shot/0")
			f.removeNames(fileSystem.WithProcessID(1), "shot", "", func(path string) bool { return path == "shot/b" || path == "shot/d" })
		},
		"a file is replaced afterwards": func(f *fixture, fileSystem *client.FileSystem) {
			f.createAll(fileSystem, "shot/new")
			f.removeNames(fileSystem.WithProcessID(1), "shot", "", func(path string) bool { return path == "shot/b" || path == "shot/d" })
			require.NoError(f.t, fileSystem.Rename(f.ctx, "shot/new", "shot/e"))
		},
		"a file is created afterwards": func(f *fixture, fileSystem *client.FileSystem) {
			f.removeNames(fileSystem.WithProcessID(1), "shot", "", func(path string) bool { return path == "shot/b" || path == "shot/d" })
			f.createAll(fileSystem, "shot/f")
		},
		"it rotates files that it saves by a rename": func(f *fixture, fileSystem *client.FileSystem) {
			f.createAll(fileSystem.WithProcessID(1), "shot/f.tmp")
			require.NoError(f.t, fileSystem.WithProcessID(1).Rename(f.ctx, "shot/f.tmp", "shot/f"))
			f.removeNames(fileSystem.WithProcessID(1), "shot", "", func(path string) bool { return path == "shot/b" || path == "shot/d" })
		},
		"a file is created afterwards, and the time is set back": func(f *fixture, fileSystem *client.FileSystem) {
			f.removeNames(fileSystem.WithProcessID(1), "shot", "", func(path string) bool { return path == "shot/b" || path == "shot/d" })
			f.createAll(fileSystem, "shot/f")
			require.NoError(f.t, fileSystem.Chtimes(f.ctx, "shot", time.Unix(1, 0), time.Unix(1, 0)))
		},
		"the time is set before and after it, as by rsync": func(f *fixture, fileSystem *client.FileSystem) {
			require.NoError(f.t, fileSystem.Chtimes(f.ctx, "shot", time.Unix(1, 0), time.Unix(1, 0)))
			f.removeNames(fileSystem.WithProcessID(1), "shot", "", func(path string) bool { return path == "shot/b" || path == "shot/d" })
			f.createAll(fileSystem, "shot/f")
			require.NoError(f.t, fileSystem.Chtimes(f.ctx, "shot", time.Unix(1, 0), time.Unix(1, 0)))
		},
		"its process is unknown": func(f *fixture, fileSystem *client.FileSystem) {
			f.removeNames(fileSystem, "shot", "", func(path string) bool { return path == "shot/b" || path == "shot/d" })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
				u := f.open(client.Config{})
				f.createAll(u.FileSystem, shotPaths...)
				removeSelectively(f, u.FileSystem)
				expected := f.describeTree(u, "shot")
				time.Sleep(time.Second)
				f.removeNames(u.WithProcessID(2), "shot", "", selectAll)
				require.Equal(t, 2, f.restoreAndCount(u.FileSystem, "shot", client.RestoreOptions{}))
				require.Equal(t, expected, f.describeTree(u, "shot"))
			})
		})
	}
}

func TestRunsOfARemovalAreJoinedAcrossAnUnlinkAndAFutureTime(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u, future := f.open(client.Config{}), time.Now().Add(time.Hour)
		f.createAll(u.FileSystem, "shot/", "shot/a", "shot/b", "shot/c", "shot/d")
		require.NoError(t, u.Chtimes(f.ctx, "shot", future, future))
		f.removeNames(u.WithProcessID(1), "shot", "shot/c", selectAll)
		require.NoError(t, u.WithProcessID(2).Unlink(f.ctx, "shot/d"))
		time.Sleep(time.Second)
		f.removeNames(u.WithProcessID(3), "shot", "", selectAll)
		require.Equal(t, 1, f.restoreAndCount(u.FileSystem, "shot", client.RestoreOptions{}))
		require.Equal(t, []string{"d"}, f.listTrashNames(u.FileSystem, "shot"))
	})
}

func TestRemovalThatSkippedAFileOfAnInterruptedRunIsSelective(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createAll(u.FileSystem, "shot/", "shot/db", "shot/db-journal", "shot/frame")
		f.removeNames(u.WithProcessID(1), "shot", "", func(path string) bool { return path == "shot/db-journal" })
		expected := f.describeTree(u, "shot")
		for index, stopPath := range []string{"shot/frame", ""} {
			time.Sleep(time.Second)
			f.removeNames(u.WithProcessID(uint32(2+index)), "shot", stopPath, selectAll)
		}
		require.Equal(t, 1, f.restoreAndCount(u.FileSystem, "shot", client.RestoreOptions{}))
		require.Equal(t, expected, f.describeTree(u, "shot"))
	})
}

func TestKnownBugRestoreMisjudgesEarlierRemovals(t *testing.T) {
	// Each case changes the shot, and returns whether the restore must give the tree from before that.
	for name, change := range map[string]func(*fixture, *client.FileSystem) (isPartOfRemoval bool){
		"a directory gets a name between two runs": func(f *fixture, fileSystem *client.FileSystem) bool {
			f.removeNames(fileSystem.WithProcessID(1), "shot", "shot/e", selectAll)
			f.createAll(fileSystem.WithProcessID(3), "shot/lock")
			require.NoError(f.t, fileSystem.WithProcessID(3).Unlink(f.ctx, "shot/lock"))
			return true
		},
		"the first run has an unknown process": func(f *fixture, fileSystem *client.FileSystem) bool {
			f.removeNames(fileSystem, "shot", "shot/e", selectAll)
			return true
		},
		"a selective removal takes the first files": func(f *fixture, fileSystem *client.FileSystem) bool {
			f.removeNames(fileSystem.WithProcessID(1), "shot", "", func(path string) bool { return path == "shot/c/1" })
			return false
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
				u := f.open(client.Config{})
				f.createAll(u.FileSystem, shotPaths...)
				expectedCount := len(f.describeTree(u, "shot"))
				if !change(f, u.FileSystem) {
					expectedCount = len(f.describeTree(u, "shot"))
				}
				time.Sleep(time.Second)
				f.removeNames(u.WithProcessID(2), "shot", "", selectAll)
				f.restoreAndCount(u.FileSystem, "shot", client.RestoreOptions{})
				var violation error
				if count := len(f.describeTree(u, "shot")); count != expectedCount {
					violation = fmt.Errorf("the restored tree has %d names, expected %d", count, expectedCount)
				}
				knownbug.RequireFailure(t, "restore-omits-earlier-run", violation)
			})
		})
	}
}

func TestKnownBugRestoreRevivesTheJournalOfAnUnknownProcess(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createAll(u.WithProcessID(0), "shot/", "shot/journal")
		require.NoError(t, u.WithProcessID(0).Unlink(f.ctx, "shot/journal"))
		f.restoreAndCount(u.FileSystem, "shot", client.RestoreOptions{})
		var violation error
		if getError(u.Stat(f.ctx, "shot/journal")) == nil {
			violation = errors.New("the journal of a committed transaction is back")
		}
		knownbug.RequireFailure(t, "restore-rolls-back-sqlite", violation)
	})
}

// No listing shows where these removals begin: each name has its own client, or the client has forgotten the directory.
func TestRemovalWithoutAKnownStartReturnsWhole(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createAll(u.FileSystem, "shot/", "shot/a", "shot/b", "wide/", "wide/a", "wide/b")
		expected := f.describeTree(u, ".")
		require.NoError(t, f.open(client.Config{}).Unlink(f.ctx, "shot/a"))
		require.NoError(t, f.open(client.Config{}).Unlink(f.ctx, "shot/b"))
		require.NoError(t, f.open(client.Config{}).Rmdir(f.ctx, "shot"))
		require.NoError(t, u.Unlink(f.ctx, "wide/a"))
		client.ForgetRemovals(u.FileSystem)
		require.NoError(t, u.Unlink(f.ctx, "wide/b"))
		require.NoError(t, u.Rmdir(f.ctx, "wide"))
		require.Zero(t, f.restoreAndCount(u.FileSystem, "/", client.RestoreOptions{}))
		require.Len(t, f.describeTree(u, "."), len(expected))
	})
}

func TestRestoreOfADirectoryOmitsTemporaryFiles(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		first, second, unknown := u.WithProcessID(1), u.WithProcessID(2), u.WithProcessID(0)
		f.createAll(first, "shot/", "shot/listed")
		require.NoError(t, getError(first.ReadDir(f.ctx, "shot")))
		f.createAll(first, "shot/journal", "shot/other")
		require.NoError(t, getError(second.ReadDir(f.ctx, "shot")))
		f.createAll(unknown, "shot/frame")
		require.NoError(t, unknown.Unlink(f.ctx, "shot/frame"))
		require.NoError(t, first.Unlink(f.ctx, "shot/listed"))
		require.NoError(t, first.Unlink(f.ctx, "shot/journal"))
		require.NoError(t, second.Unlink(f.ctx, "shot/other"))
		require.Equal(t, 1, f.restoreAndCount(u.FileSystem, "/", client.RestoreOptions{Since: time.Now().Add(-time.Hour)}))
		require.Equal(t, []string{"journal"}, f.listTrashNames(u.FileSystem, "shot"))
		require.Zero(t, f.restoreAndCount(u.FileSystem, "shot/journal", client.RestoreOptions{}))
		require.Empty(t, f.listTrashNames(u.FileSystem, "shot"))
	})
}

func TestJournalStaysTemporaryOnABusyClient(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		const journalCount, otherCount = 64, 600
		u := f.open(client.Config{})
		var numbers []uint64
		f.createAll(u.FileSystem, "shot/", "frames/")
		for index := range journalCount {
			numbers = append(numbers, f.check(u.WithProcessID(1).Create(f.ctx, fmt.Sprint("shot/journal", index), 0o644)).Inode)
		}
		for index := range otherCount {
			numbers = append(numbers, f.check(u.WithProcessID(uint32(1+index)).Create(f.ctx, fmt.Sprint("frames/", index), 0o644)).Inode)
		}
		for _, number := range numbers {
			u.ForgetCreation(number)
		}
		for index := range journalCount {
			require.NoError(t, u.WithProcessID(1).Unlink(f.ctx, fmt.Sprint("shot/journal", index)))
		}
		require.Equal(t, journalCount, f.restoreAndCount(u.FileSystem, "shot", client.RestoreOptions{}))
		require.Equal(t, 4096, client.CountCreations(u.FileSystem, 10_000))
	})
}

func TestRemovalDuringAnUpgradeReturnsWhole(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createAll(u.FileSystem, "shot/", "shot/a", "shot/b", "shot/sub/", "shot/sub/a")
		expected := f.describeTree(u, "shot")
		for _, path := range []string{"shot/a", "shot/sub/a"} {
			client.ForgetClusterVersion(u.FileSystem)
			require.NoError(t, u.Unlink(f.ctx, path))
		}
		require.NoError(t, u.Unlink(f.ctx, "shot/b"))
		require.NoError(t, u.Rmdir(f.ctx, "shot/sub"))
		require.NoError(t, u.Rmdir(f.ctx, "shot"))
		require.Zero(t, f.restoreAndCount(u.FileSystem, "shot", client.RestoreOptions{}))
		require.Equal(t, expected, f.describeTree(u, "shot"))
	})
}

func TestFileThatReplacesATemporaryOneIsRestored(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		first, second := u.WithProcessID(1), u.WithProcessID(2)
		f.createAll(first, "shot/", "shot/frame", "shot/existing")
		f.createAll(second, "shot/staged")
		require.NoError(t, first.Rename(f.ctx, "shot/frame", "shot/staged"))
		require.ErrorIs(t, getError(second.Create(f.ctx, "shot/existing", 0o644)), syscall.EEXIST)
		require.NoError(t, second.Unlink(f.ctx, "shot/existing"))
		require.NoError(t, second.Unlink(f.ctx, "shot/staged"))
		f.restoreAndCount(u.FileSystem, "shot", client.RestoreOptions{})
		require.NoError(t, getError(u.Stat(f.ctx, "shot/existing")))
		require.NoError(t, getError(u.Stat(f.ctx, "shot/staged")))
	})
}

func TestRestoreFailsIfNamesOfTheRemovalHaveLeftTheTrash(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createAll(u.FileSystem, "shot/", "shot/purged", "shot/kept")
		require.NoError(t, getError(u.ReadDir(f.ctx, "shot")))
		require.NoError(t, u.Unlink(f.ctx, "shot/purged"))
		require.NoError(t, u.PurgeTrash(f.ctx))
		require.NoError(t, u.Unlink(f.ctx, "shot/kept"))
		require.NoError(t, u.Rmdir(f.ctx, "shot"))
		for range 2 {
			require.ErrorContains(t, u.RestoreTrash(f.ctx, "shot", client.RestoreOptions{}), "1 of its names have left the trash")
			f.check(u.Stat(f.ctx, "shot/kept"))
		}
		f.createAll(u.FileSystem, "shot/purged")
		require.NoError(t, u.RestoreTrash(f.ctx, "shot", client.RestoreOptions{}))
	})
}

func TestRestoreFindsADirectoryWhosePathWasCreatedAgain(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createAll(u.FileSystem, "shot/", "shot/frames/", "shot/frames/1")
		shot := f.check(u.Stat(f.ctx, "shot"))
		f.removeTree(u, "shot")
		f.createAll(u.FileSystem, "shot/", "shot/frames/")
		require.Equal(t, []string{"1"}, f.listTrashNames(u.FileSystem, "shot/frames"))
		for range 2 {
			require.NoError(t, u.RestoreTrash(f.ctx, "shot/frames", client.RestoreOptions{}))
			f.check(u.Stat(f.ctx, fmt.Sprintf("shot.restored-%d/frames/1", shot.Inode)))
		}
	})
}

func TestRestoreConsidersTheRemovalsOfOtherUsers(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		artist, colleague := u.WithCredentials(client.Credentials{UID: 1}), u.WithCredentials(client.Credentials{UID: 2})
		f.createAll(u.FileSystem, "shot/", "shot/lock", "shot/frame", "shot/scene", "shot/new")
		require.NoError(t, colleague.Unlink(f.ctx, "shot/lock"))
		time.Sleep(time.Minute)
		since := time.Now()
		require.NoError(t, artist.Unlink(f.ctx, "shot/frame"))
		require.NoError(t, artist.RestoreTrash(f.ctx, "shot", client.RestoreOptions{Since: since}))
		f.check(u.Stat(f.ctx, "shot/frame"))

		earlier := f.check(u.Stat(f.ctx, "shot/scene"))
		require.NoError(t, artist.Rename(f.ctx, "shot/new", "shot/scene"))
		require.NoError(t, colleague.Unlink(f.ctx, "shot/scene"))
		listing, err := artist.ListTrash(f.ctx, "shot/scene", 0)
		require.NoError(t, err)
		require.Len(t, listing.Entries, 1)
		require.Equal(t, 1, listing.HiddenCount)
		for _, path := range []string{"shot/scene", "shot"} {
			require.ErrorIs(t, artist.RestoreTrash(f.ctx, path, client.RestoreOptions{Since: since}), syscall.EACCES, path)
			require.ErrorIs(t, getError(u.Stat(f.ctx, "shot/scene")), syscall.ENOENT, path)
		}
		require.NoError(t, artist.RestoreTrash(f.ctx, "shot/scene", client.RestoreOptions{Inode: earlier.Inode}))
	})
}

func TestEachOfTwoRestoresOnSlowDisksGivesTheWholeTree(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u, other := f.open(client.Config{}), f.open(client.Config{})
		f.createRandomTree(u, "shot", 100)
		nameCount := len(f.describeTree(u, "shot"))
		for _, node := range f.Servers() {
			node.Disk.SetSyncLatency(30 * time.Millisecond)
		}
		for round := range 12 {
			f.removeTree(u, "shot")
			ctx, interrupt := context.WithCancel(f.ctx)
			var running sync.WaitGroup
			running.Go(func() {
				if err := other.RestoreTrash(ctx, "shot", client.RestoreOptions{}); round%2 == 0 {
					assert.NoError(t, err)
				}
			})
			if time.Sleep(time.Duration(10+round*35) * time.Millisecond); round%2 == 1 {
				interrupt()
			}
			require.NoError(t, u.RestoreTrash(f.ctx, "shot", client.RestoreOptions{}), round)
			require.Len(t, f.describeTree(u, "shot"), nameCount, round)
			running.Wait()
			interrupt()
		}
	})
}

func TestTrashEntryIsRestoredOnce(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 4}, func(t *testing.T, f *fixture) {
		u, other := f.open(client.Config{}), f.open(client.Config{})
		for round := range 100 {
			// The move leaves most inodes in another partition than their directory.
			source := fmt.Sprint("source", round)
			f.createAll(u.FileSystem, source+"/", source+"/file")
			require.NoError(t, u.Rename(f.ctx, source+"/file", "file"))
			require.NoError(t, u.Unlink(f.ctx, "file"))
			listing, err := u.ListTrash(f.ctx, "file", 0)
			require.NoError(t, err)
			entry, results := listing.Entries[0], make(chan error)
			go func() { results <- other.RestoreTrashEntry(f.ctx, entry, source+"-first") }()
			time.Sleep(time.Duration(round) * 10 * time.Microsecond)
			second, first := u.RestoreTrashEntry(f.ctx, entry, source+"-second"), <-results
			require.NotEqual(t, first == nil, second == nil, "round %d: %v, %v", round, first, second)
			require.ErrorIs(t, cmp.Or(first, second), syscall.ENOENT)
		}
	})
}

func (f *fixture) changeTrashRetention(seconds uint64) error {
	ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
	defer cancel()
	return getError(f.Admin.SetFileSystem(ctx, fileSystemName, &pb.FileSystemSettings{TrashRetentionSeconds: &seconds}, false))
}

func TestTrashRetentionIsConfirmedOnlyByEveryPartition(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 1}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createAll(u.FileSystem, "emptied", "kept")
		require.NoError(t, u.Unlink(f.ctx, "emptied"))
		require.NoError(t, f.changeTrashRetention(0))
		require.NoError(t, f.changeTrashRetention(3600))
		time.Sleep(time.Minute)
		require.Empty(t, f.listTrashNames(u.FileSystem, "/"))

		require.NoError(t, f.changeTrashRetention(0))
		list, err := f.Admin.ListPartitions(f.ctx, fileSystemName)
		require.NoError(t, err)
		for _, manager := range f.Managers() {
			f.Network.Cut(manager.Name, f.GetNode(list.Partitions[0].LeaderAddress).Name)
		}
		if err := f.changeTrashRetention(3600); err != nil {
			require.ErrorIs(t, err, admin.ErrUnavailable)
			require.ErrorContains(t, err, "still use the former settings")
			f.Network.HealAll()
			require.NoError(t, f.changeTrashRetention(3600))
		}
		require.NoError(t, u.Unlink(f.ctx, "kept"))
		require.Equal(t, []string{"kept"}, f.listTrashNames(u.FileSystem, "/"))
	})
}
