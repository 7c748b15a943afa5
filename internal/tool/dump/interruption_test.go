package dump

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestContextInterruptsStalledStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, client.FileSystemOptions{})
		data := w.writeDump()
		for _, isLoad := range []bool{true, false} {
			reader, writer := io.Pipe()
			watchdog := time.AfterFunc(time.Minute, func() { reader.Close() })
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(5*time.Second, cancel)
			var err error
			if isLoad {
				_, err = Load(ctx, w.ConnectAdministrator(), "restored", io.MultiReader(bytes.NewReader(data[:len(data)-10]), reader), Options{})
			} else {
				_, err = Write(ctx, w.ConnectAdministrator(), "source", writer, Options{})
			}
			require.True(t, watchdog.Stop(), "the call returned only when its stream was closed")
			require.ErrorIs(t, err, context.Canceled)
			require.NoError(t, reader.Close())
		}
		_, err := w.load("restored", bytes.NewReader(data))
		require.NoError(t, err)
	})
}
