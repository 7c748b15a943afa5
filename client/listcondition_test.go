package client_test

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

// The file has size 0 only while it is outside the listed directory.
func TestKnownBugListingShowsAttributesFromAfterARename(t *testing.T) {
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
		var violation error
		for range 200 {
			startTime := time.Now()
			entries, err := reader.ReadDir(f.ctx, "published")
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), time.Second, "one renamed file made the listing read the others in turn")
			require.Subset(t, getNames(entries), names[1:])
			for _, entry := range entries {
				if entry.Attributes.Size != 100 {
					violation = errors.New("a listing showed a size that the file never had under that name")
				}
			}
		}
		knownbug.ExpectFailure(t, "listing-shows-renamed-file", violation)
	})
}
