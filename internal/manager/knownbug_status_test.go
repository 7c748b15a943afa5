package manager_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestKnownBugStatusSuggestsRecoveryAfterAReboot(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		c.waitUntilSettled(time.Minute)
		expected := makeDirectories(t, fileSystem, "before", 5)
		rebooted, lost := c.Servers()[0], c.Servers()[1]
		lost.Kill()
		rebooted.LosePower()
		rebooted.Start()
		time.Sleep(8 * time.Second)

		survey, err := c.NewAdmin().SurveyDisks(t.Context())
		require.NoError(t, err)
		_, problems := health.Diagnose(c.getStatus(), c.listServers().Servers, health.FormatConfirmationCommand(survey.ListSilent()))
		var violation error
		for _, problem := range problems {
			if strings.Contains(problem.Command, "partition recover") {
				violation = fmt.Errorf("status suggests %q while %s runs with an intact replica", problem.Command, rebooted.Name)
			}
		}
		_, err = c.Admin.RecoverPartition(t.Context(), "show", c.listPartitions("show")[0].Id, admin.RecoveryOptions{
			AcceptDataLoss: true, ErasedServers: []string{rebooted.Name, lost.Name},
		})
		require.ErrorContains(t, err, "is running with its data directory", "following the advice must discard nothing")
		require.NoError(t, c.ConfirmDisks(lost))
		requireInodes(t, fileSystem, expected)
		knownbug.ExpectFailure(t, "status-suggests-recovery-after-reboot", violation)
	})
}
