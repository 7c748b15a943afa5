package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

func TestClientLearnsReplacedManagersFromServers(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		for _, manager := range f.Managers() {
			// A client whose only address is that of the leader gets no hint of another manager.
			config := client.Config{Managers: []string{manager.Address}, Network: f.Network.Host("client-of-" + manager.Name), Clock: clock.Virtual{}}
			dialed, err := client.Dial(f.ctx, config)
			require.NoError(t, err)
			defer dialed.Close()
			fileSystem, err := dialed.OpenFileSystem(f.ctx, fileSystemName)
			require.NoError(t, err)
			manager.Kill()
			require.NoError(t, getError(fileSystem.StatFS(f.ctx)))
			manager.Start()
		}
	})
}

func TestClientLearnsManagersBeforeItNeedsThem(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		for _, manager := range f.Managers() {
			config := client.Config{Managers: []string{manager.Address}, Network: f.Network.Host("client-of-" + manager.Name), Clock: clock.Virtual{}}
			dialed, err := client.Dial(f.ctx, config)
			require.NoError(t, err)
			defer dialed.Close()
			fileSystem, err := dialed.OpenFileSystem(f.ctx, fileSystemName)
			require.NoError(t, err)
			f.check(fileSystem.Stat(f.ctx, "/"))
			time.Sleep(time.Second)
			for _, server := range f.Servers() {
				f.Network.Cut("client-of-"+manager.Name, server.Name)
			}
			manager.Kill()
			require.NoError(t, getError(fileSystem.StatFS(f.ctx)))
			manager.Start()
		}
	})
}
