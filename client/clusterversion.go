package client

import "github.com/mulberry-render-works/rangefs/internal/protocol/schema"

func (c *Client) getClusterVersion() schema.Version {
	return schema.DecodeVersion(c.clusterVersion.Load())
}

func (c *Client) observeClusterVersion(stated uint32) {
	for known := c.clusterVersion.Load(); stated > known && !c.clusterVersion.CompareAndSwap(known, stated); {
		known = c.clusterVersion.Load()
	}
}
