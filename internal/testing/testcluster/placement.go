package testcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/mulberry-render-works/rangefs/client"
)

// CreateDirectoryApartFromRoot returns the name of a new directory in the root, and a majority of the root's servers without
// which the partition of that directory keeps its own.
func (c *Cluster) CreateDirectoryApartFromRoot(ctx context.Context, root *client.FileSystem) (name string, rootServers []*Node, err error) {
	const maxAttempts = 100
	operator := c.NewAdmin()
	for attempt := range maxAttempts {
		name = fmt.Sprint("directory", attempt)
		info, err := root.Mkdir(ctx, name, 0o755)
		if err != nil {
			return "", nil, err
		}
		list, err := operator.ListPartitions(ctx, root.Name())
		if err != nil {
			return "", nil, err
		}
		var ownServers, exclusiveServers, sharedServers []*Node
		for _, partition := range list.Partitions {
			if partition.Start <= info.Inode {
				ownServers = nil
				for _, replica := range partition.Replicas {
					ownServers = append(ownServers, c.GetNode(replica.ServerName))
				}
			}
		}
		rootReplicas := list.Partitions[0].Replicas
		for _, replica := range rootReplicas {
			if server := c.GetNode(replica.ServerName); slices.Contains(ownServers, server) {
				sharedServers = append(sharedServers, server)
			} else {
				exclusiveServers = append(exclusiveServers, server)
			}
		}
		if majority := len(rootReplicas)/2 + 1; majority-len(exclusiveServers) <= (len(ownServers)-1)/2 {
			return name, append(exclusiveServers, sharedServers...)[:majority], nil
		}
	}
	return "", nil, errors.New("no partition keeps its majority without that of the root's partition")
}
