package client_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
)

// The file has size 0 only while it is outside the listed directory.
func TestListingShowsNoAttributesFromAfterARename(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		writer, reader, names := f.open(client.Config{}), f.open(client.Config{}), generateNames("frame", 50)
		f.createRemoteDirectory(writer, "published")
		for _, name := range names {
			f.check(writer.Create(f.ctx, name, 0o644))
			require.NoError(t, errors.Join(writer.Truncate(f.ctx, name, 100), writer.Rename(f.ctx, name, "published/"+name)))
		}
		f.Network.SetDelay(0, time.Millisecond)
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(reader.host, server.Name, 10*time.Millisecond, 10*time.Millisecond)
		}
		var isDone atomic.Bool
		var changes errgroup.Group
		changes.Go(func() (err error) {
			for path := "published/" + names[0]; err == nil && !isDone.Load(); time.Sleep(rand.N(10 * time.Millisecond)) {
				err = errors.Join(writer.Rename(f.ctx, path, "draft"), writer.Truncate(f.ctx, "draft", 0),
					writer.Truncate(f.ctx, "draft", 100), writer.Rename(f.ctx, "draft", path))
			}
			return err
		})
		defer func() {
			isDone.Store(true)
			require.NoError(t, changes.Wait())
		}()
		for range 200 {
			startTime := time.Now()
			entries, err := reader.ReadDir(f.ctx, "published")
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), time.Second, "one renamed file made the listing read the others in turn")
			require.Subset(t, getNames(entries), names[1:])
			for _, entry := range entries {
				require.EqualValues(t, 100, entry.Attributes.Size, "the file never had this size under the name %s", entry.Name())
			}
		}
	})
}

// No name lasts for a round trip of the reader. Under the name N, the file has the size N-1 or N.
func TestListingShowsContinuouslyRenamedFileOnce(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		writer, reader := f.open(client.Config{}), f.open(client.Config{})
		getPath := func(index int64) string { return fmt.Sprint("published/", index) }
		f.createRemoteDirectory(writer, "published")
		f.check(writer.Create(f.ctx, "file", 0o644))
		require.NoError(t, writer.Rename(f.ctx, "file", getPath(0)))
		f.Network.SetDelay(0, time.Millisecond)
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(reader.host, server.Name, 20*time.Millisecond, 20*time.Millisecond)
		}
		var isDone atomic.Bool
		var changes errgroup.Group
		changes.Go(func() (err error) {
			for index := int64(1); err == nil && !isDone.Load(); index++ {
				err = errors.Join(writer.Rename(f.ctx, getPath(index-1), getPath(index)), writer.Truncate(f.ctx, getPath(index), index))
			}
			return err
		})
		defer func() {
			isDone.Store(true)
			require.NoError(t, changes.Wait())
		}()
		for range 30 {
			entries, err := reader.ReadDir(f.ctx, "published")
			require.NoError(t, err)
			require.Len(t, entries, 1)
			size := entries[0].Attributes.Size
			require.Contains(t, []string{fmt.Sprint(size), fmt.Sprint(size + 1)}, entries[0].Name())
		}
	})
}
