package client_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

var (
	firstQuotaSeed = flag.Uint64("first-quota-seed", 0, "first seed of TestQuotaWithRandomChangesLoadsAndFailovers")
	quotaSeedCount = flag.Uint64("quota-seed-count", 3, "count of its seeds")
)

// randomQuota is that of /show in TestQuotaWithRandomChangesLoadsAndFailovers.
var randomQuota = client.Quota{MaxBytes: 2000, MaxInodes: 16}

// quotaWorkload makes one call at a time, so a walk gives the true usage at each refusal.
type quotaWorkload struct {
	*fixture
	user   user
	random *rand.Rand
	// directories and files are the paths that the last walk has found.
	directories []string
	files       map[string]client.FileInfo
	// removedSizes has the size of each removed name.
	removedSizes            map[string]uint64
	nameCount, refusalCount int
}

func (w *quotaWorkload) walk() {
	w.directories, w.files = []string{"show", "outside"}, map[string]client.FileInfo{}
	for index := 0; index < len(w.directories); index++ {
		entries, err := w.user.ReadDirAt(w.ctx, client.RootInode, w.directories[index])
		require.NoError(w.t, err)
		for _, entry := range entries {
			if name := path.Join(w.directories[index], entry.Name()); entry.IsDir() {
				w.directories = append(w.directories, name)
			} else {
				w.files[name] = client.FileInfo{Inode: entry.Inode, Attributes: entry.Attributes}
			}
		}
	}
}

func isBelowQuota(name string) bool { return strings.HasPrefix(name, "show/") }

// getMaxUsage counts each file that has a name below the quota.
func (w *quotaWorkload) getMaxUsage() (bytes, inodeCount uint64) {
	isCounted := map[uint64]bool{}
	for name, info := range w.files {
		if isBelowQuota(name) && !isCounted[info.Inode] {
			bytes, inodeCount, isCounted[info.Inode] = bytes+info.Attributes.Size, inodeCount+1, true
		}
	}
	for _, name := range w.directories {
		if isBelowQuota(name) {
			inodeCount++
		}
	}
	return bytes, inodeCount
}

// checkGrowth takes the error of a call that would add bytes and inodeCount under name.
func (w *quotaWorkload) checkGrowth(err error, name string, bytes, inodeCount uint64) {
	w.t.Helper()
	if !errors.Is(err, syscall.EDQUOT) {
		require.NoError(w.t, err)
		return
	}
	w.refusalCount++
	isLimited := isBelowQuota(name)
	for other, info := range w.files {
		isLimited = isLimited || info.Inode == w.files[name].Inode && isBelowQuota(other)
	}
	usedBytes, usedInodes := w.getMaxUsage()
	exceedsLimit := bytes > 0 && usedBytes+bytes > randomQuota.MaxBytes || inodeCount > 0 && usedInodes+inodeCount > randomQuota.MaxInodes
	require.True(w.t, isLimited && exceedsLimit, "%d bytes and %d inodes for %s were refused at %d bytes and %d inodes", bytes, inodeCount, name, usedBytes, usedInodes)
}

// chooseKey returns an empty string for an empty map.
func chooseKey[Value any](random *rand.Rand, values map[string]Value) string {
	var keys []string
	for key := range values {
		keys = append(keys, key)
	}
	if slices.Sort(keys); len(keys) == 0 {
		return ""
	}
	return keys[random.IntN(len(keys))]
}

func (w *quotaWorkload) chooseNewName() string {
	w.nameCount++
	directory := w.directories[w.random.IntN(len(w.directories))]
	if !isBelowQuota(directory) && w.random.IntN(2) == 0 {
		directory = "show"
	}
	return fmt.Sprint(directory, "/", w.nameCount)
}

func (w *quotaWorkload) createFile(name string, size uint64) error {
	return getError(w.user.Mknod(w.ctx, name, client.Node{Initial: client.AttributeChange{Fields: client.FieldSize, Size: size}}))
}

func (w *quotaWorkload) changeOnce() {
	u, name, file, size := w.user, w.chooseNewName(), chooseKey(w.random, w.files), w.random.Uint64N(700)
	directory, removed := w.directories[w.random.IntN(len(w.directories))], chooseKey(w.random, w.removedSizes)
	switch kind := w.random.IntN(14); {
	case kind == 0 && len(w.directories) < 10:
		w.checkGrowth(getError(u.Mkdir(w.ctx, name, 0o777)), name, 1, 1)
	case kind == 1 && strings.Contains(directory, "/") && !strings.HasPrefix(name, directory+"/"):
		require.NoError(w.t, u.Rename(w.ctx, directory, name))
	case kind == 2 && removed != "":
		// Its directory may have moved, and a load has no trash.
		if err := u.RestoreTrash(w.ctx, removed, client.RestoreOptions{}); !errors.Is(err, syscall.ENOENT) {
			w.checkGrowth(err, removed, max(w.removedSizes[removed], 1), 1)
		}
		delete(w.removedSizes, removed)
	case kind <= 5 || file == "":
		w.checkGrowth(w.createFile(name, size), name, max(size, 1), 1)
	case kind <= 8:
		w.checkGrowth(u.Truncate(w.ctx, file, int64(size)), file, size-min(size, w.files[file].Attributes.Size), 0)
	case kind == 9:
		w.check(u.Link(w.ctx, file, name))
	case kind == 10:
		require.NoError(w.t, u.Rename(w.ctx, file, name))
	default:
		require.NoError(w.t, u.Unlink(w.ctx, file))
		if w.files[file].Attributes.LinkCount == 1 {
			w.removedSizes[file] = w.files[file].Attributes.Size
		}
	}
	w.walk()
}

// runBesideRenames moves all files at once during action, each a random number of times. None enters or leaves the quota's tree.
func (w *quotaWorkload) runBesideRenames(action func()) {
	var movers errgroup.Group
	for _, name := range slices.Sorted(maps.Keys(w.files)) {
		names := []string{name}
		for count := w.random.IntN(40); len(names) <= count; {
			if next := w.chooseNewName(); isBelowQuota(next) == isBelowQuota(name) {
				names = append(names, next)
			}
		}
		movers.Go(func() (err error) {
			for index := 1; index < len(names) && err == nil; index++ {
				err = w.user.Rename(w.ctx, names[index-1], names[index])
			}
			return err
		})
	}
	action()
	require.NoError(w.t, movers.Wait())
	w.walk()
}

func (w *quotaWorkload) recountUsage() {
	for range 3 {
		require.NoError(w.t, w.user.RecountUsage(w.ctx))
		time.Sleep(100 * time.Millisecond)
	}
}

// requireSpaceBesideRenames makes room, and then takes exactly that, while the totals count moving files twice.
func (w *quotaWorkload) requireSpaceBesideRenames() {
	bytes, inodeCount := w.getMaxUsage()
	for ; bytes >= randomQuota.MaxBytes || inodeCount >= randomQuota.MaxInodes; bytes, inodeCount = w.getMaxUsage() {
		if len(w.files) == 0 {
			return
		}
		require.NoError(w.t, w.user.Unlink(w.ctx, chooseKey(w.random, w.files)))
		w.walk()
	}
	w.runBesideRenames(func() {
		for range 30 {
			require.NoError(w.t, w.createFile("show/rest", randomQuota.MaxBytes-bytes))
			require.NoError(w.t, w.user.Unlink(w.ctx, "show/rest"))
			time.Sleep(20 * time.Millisecond)
		}
	})
}

// requireEnforcement needs settled totals. The quota's directory is exact, and another learns of the limit in 2 s per partition.
func (w *quotaWorkload) requireEnforcement() {
	usage, err := w.user.GetUsage(w.ctx, "show")
	require.NoError(w.t, err)
	remaining := randomQuota.MaxBytes - min(usage.Bytes, randomQuota.MaxBytes)
	require.ErrorIs(w.t, w.createFile("show/excess", remaining+1), syscall.EDQUOT)
	deepest := "show"
	for name, info := range w.files {
		if path.Dir(name) == "show" && info.Attributes.LinkCount == 1 {
			require.ErrorIs(w.t, w.user.Truncate(w.ctx, name, int64(info.Attributes.Size+remaining+1)), syscall.EDQUOT, name)
		}
	}
	for _, name := range w.directories {
		if isBelowQuota(name) {
			deepest = name
		}
	}
	require.NoError(w.t, w.createFile("outside/filler", randomQuota.MaxBytes))
	require.NoError(w.t, w.user.Rename(w.ctx, "outside/filler", "show/filler"))
	for _, name := range append(w.waitForRefusal(w.user, deepest, time.Duration(strings.Count(deepest, "/")+1)*2*time.Second), "show/filler") {
		require.NoError(w.t, w.user.Unlink(w.ctx, name))
	}
}

func TestQuotaWithRandomChangesLoadsAndFailovers(t *testing.T) {
	for seed := *firstQuotaSeed; seed < *firstQuotaSeed+*quotaSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithCluster(t, testcluster.Config{Seed: seed}, client.FileSystemOptions{OpenPartitions: 4}, func(t *testing.T, f *fixture) {
				w := &quotaWorkload{fixture: f, user: f.open(client.Config{}), random: rand.New(rand.NewPCG(seed, 0)), removedSizes: map[string]uint64{}}
				f.check(w.user.MkdirAll(f.ctx, "show/a/b", 0o777))
				f.check(w.user.Mkdir(f.ctx, "outside", 0o777))
				require.NoError(t, w.user.SetQuota(f.ctx, "show", randomQuota))
				f.Network.SetDelay(0, 2*time.Millisecond)
				w.walk()
				var faults sync.WaitGroup
				defer faults.Wait()
				for round := range 3 {
					if round == 2 {
						w.user = f.loadCopy(w.user, fileSystemName, "loaded")
						time.Sleep(5 * time.Second)
					}
					for index, node := range f.Servers() {
						faults.Go(func() {
							time.Sleep(time.Duration(1+7*index) * time.Second)
							node.Kill()
							time.Sleep(time.Second)
							node.Start()
						})
					}
					// A round lasts until the tree has been at its limit.
					w.refusalCount = 0
					for count := 0; count < 100 || w.refusalCount < 5; count++ {
						require.Less(t, count, 5000, "the quota has refused %d calls", w.refusalCount)
						w.changeOnce()
						time.Sleep(time.Duration(w.random.IntN(400)) * time.Millisecond)
					}
					faults.Wait()
					time.Sleep(usageDelay)
					f.requireUsageEqualsWalk(w.user)
					w.requireEnforcement()
					w.requireSpaceBesideRenames()
					w.runBesideRenames(w.recountUsage)
					time.Sleep(usageDelay)
					f.requireUsageEqualsWalk(w.user)
				}
				f.RequireConsistent()
			})
		})
	}
}
