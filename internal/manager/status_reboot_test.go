package manager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestStatusSuggestsNoRecoveryAfterAReboot(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		c.waitUntilSettled(time.Minute)
		expected := makeDirectories(t, fileSystem, "before", 5)
		rebooted, lost := c.Servers()[0], c.Servers()[1]
		lost.Kill()
		rebooted.LosePower()
		rebooted.Start()
		for range 16 {
			time.Sleep(500 * time.Millisecond)
			survey, err := c.NewAdmin().SurveyDisks(t.Context())
			require.NoError(t, err)
			// The dashboard has no survey.
			for _, confirmationCommand := range []string{"", health.FormatConfirmationCommand(survey.ListSilent())} {
				_, problems := health.Diagnose(c.getStatus(), c.listServers().Servers, confirmationCommand)
				for _, problem := range problems {
					require.NotContains(t, problem.Action, "partition recover", "%s runs with an intact replica", rebooted.Name)
				}
			}
		}
		servers := c.listServers().Servers
		require.Equal(t, []bool{true, false}, []bool{servers[0].IsStarting, servers[1].IsStarting})
		_, err := c.Admin.RecoverPartition(t.Context(), "show", c.listPartitions("show")[0].Id, admin.RecoveryOptions{
			AcceptDataLoss: true, ErasedServers: []string{rebooted.Name, lost.Name},
		})
		require.ErrorContains(t, err, "is running with its data directory")
		require.NoError(t, c.ConfirmDisks(lost))
		requireInodes(t, fileSystem, expected)
	})
}
