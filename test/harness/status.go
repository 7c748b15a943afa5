package harness

import (
	"context"
	"errors"
	"fmt"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
)

// CheckRepaired returns an error unless every node is live and every group has a leader and all its replicas.
func CheckRepaired(ctx context.Context, managers *admin.Client) error {
	status, err := managers.GetStatus(ctx)
	if err != nil {
		return err
	}
	isRepaired := status.LiveServerCount == status.ServerCount && status.UnavailablePartitionCount+status.UnderReplicatedPartitionCount == 0
	for _, manager := range status.Managers {
		isRepaired = isRepaired && manager.IsLive && manager.IsVoter
	}
	if !isRepaired {
		return fmt.Errorf("the cluster is not repaired: %v", status)
	}
	return nil
}

// GetManagerLeader returns the name of the leader of the managers.
func GetManagerLeader(ctx context.Context, managers *admin.Client) (string, error) {
	status, err := managers.GetStatus(ctx)
	if err != nil {
		return "", err
	}
	for _, manager := range status.Managers {
		if manager.IsLeader {
			return manager.Name, nil
		}
	}
	return "", errors.New("the status names no leader of the managers")
}
