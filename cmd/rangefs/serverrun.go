package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/internal/daemon/node"
	"github.com/mulberry-render-works/rangefs/internal/daemon/resources"
	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/server"
)

func newServerRunCommand(options *globalOptions) *cobra.Command {
	var config server.Config
	command := &cobra.Command{
		Use:   "run",
		Short: "Run a server",
		Long:  "Run a server until SIGINT or SIGTERM. It registers with the managers and receives its share of the replicas.",
		Example: `  rangefs server run --listen meta04:7410 --data-dir /var/lib/rangefs/server --zone rack2 \
      --managers meta01:7400,meta02:7400,meta03:7400 --tls-dir /etc/rangefs/server-tls
  rangefs server run --config /etc/rangefs/rangefs.toml`,
	}
	flags := command.Flags()
	flags.StringVar(&config.Zone, "zone", "", "`NAME` of the rack or room; replicas are spread over zones")
	flags.StringVar(&config.Host, "host", "", "`NAME` of the machine; replicas are spread over hosts (default: the host name)")
	flags.BoolVar(&config.SpreadDirectories, "spread-directories", false, "place every new directory by load alone, with no preference for its parent's partition")
	addRemovedFlag(flags, "disable-name-filters", "clients no longer cache absent names")
	var memoryLimit memorySize
	flags.Var(&memoryLimit, "memory-limit", "refuse growth near this resident size (default: the limit of the cgroup, or the machine's memory)")
	return completeDaemonCommand(options, command, func(ctx context.Context, environment node.Environment, nodeConfig node.Config) (err error) {
		if config.Config = nodeConfig; config.Host == "" {
			if config.Host, err = os.Hostname(); err != nil {
				return err
			}
		}
		if config.MemoryLimit = uint64(memoryLimit.byteSize); config.MemoryLimit == 0 {
			config.MemoryLimit = resources.GetMemoryLimit()
		}
		tuneServerHeap(ctx, config.MemoryLimit)
		config.GetMemoryUsage = resources.NewMemoryMeter(config.MemoryLimit).Measure
		config.GetPageBytes = btree.GetResidentBytes
		return server.Run(ctx, environment, config)
	})
}
