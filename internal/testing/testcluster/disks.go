package testcluster

import (
	"context"
	"errors"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// NewAdmin returns a client that, like a new command, has no connection to a machine that has since lost power.
func (c *Cluster) NewAdmin() *admin.Client {
	return admin.New(c.NewPool("operator", rpc.RoleAdmin), c.ManagerAddresses)
}

// ConfirmDisks does what 'rangefs confirm-disks --yes' does for the silent nodes.
func (c *Cluster) ConfirmDisks(silent ...*Node) error {
	operator := c.NewAdmin()
	survey, err := operator.SurveyDisks(context.Background())
	if err != nil {
		return err
	}
	var addresses []string
	for _, node := range silent {
		addresses = append(addresses, node.Address)
	}
	storeIDs, err := survey.FindStores(addresses)
	if err != nil {
		return err
	}
	return errors.Join(operator.ConfirmDisks(context.Background(), survey.ListWaiting(storeIDs), storeIDs)...)
}
