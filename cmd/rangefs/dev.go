package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
)

// devStartTimeout bounds the start of a cluster, which includes loading its data.
const devStartTimeout = 10 * time.Minute

func newDevCommand(options *globalOptions) *cobra.Command {
	var config localcluster.Config
	command := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run a local cluster, one process per node",
		Long: `Run a cluster on loopback, one process per node, until SIGINT or SIGTERM.

Running it again with the same directory restarts the cluster with its data and its ports. A higher
--server-count adds servers. A node that exits is not restarted.

While the cluster serves, DIR/cluster.json lists the managers' addresses and, for each node, its
process id and the command line that restarts it. Logs are in DIR/logs.`,
		Example: `  rangefs dev --dir /tmp/rangefs
  rangefs dev --dir /tmp/large --server-count 400 --base-port 9000
  rangefs dev --dir /tmp/secure --tls --server-flag=--log-level=debug`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := resolveDevCounts(command, &config); err != nil {
				return err
			}
			return runDevCluster(command.Context(), options, config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Directory, "dir", "", "`DIR` for data and logs (required)")
	flags.IntVar(&config.ServerCount, "server-count", localcluster.DefaultServerCount, "number of servers")
	flags.IntVar(&config.ManagerCount, "manager-count", localcluster.DefaultManagerCount, "number of managers")
	flags.IntVar(&config.BasePort, "base-port", localcluster.DefaultBasePort, "first of consecutive ports, managers first; 0 selects free ports")
	flags.BoolVar(&config.TLS, "tls", false, "create certificates and use mutual TLS")
	flags.BoolVar(&config.HTTP, "http", false, "give each node an --http-listen address, listed in cluster.json")
	flags.BoolVar(&config.Dashboard, "dashboard", true, "serve the dashboard from each manager")
	flags.IntSliceVar(&config.CPUs, "cpus", nil, "pin the nodes to these comma-separated CPU `NUMBERS`")
	flags.StringArrayVar(&config.ManagerFlags, "manager-flag", nil, "additional `ARGUMENT` for each manager (repeatable)")
	flags.StringArrayVar(&config.ServerFlags, "server-flag", nil, "additional `ARGUMENT` for each server (repeatable)")
	_ = command.MarkFlagRequired("dir")
	_ = command.MarkFlagDirname("dir")
	return command
}

// resolveDevCounts validates the counts and the port, and lets an existing cluster keep its own
// values for those that the command line omits.
func resolveDevCounts(command *cobra.Command, config *localcluster.Config) error {
	hasCluster := localcluster.HasCluster(config.Directory)
	for _, option := range []struct {
		name             string
		value            *int
		minimum, maximum int
	}{
		{"server-count", &config.ServerCount, 1, localcluster.MaxServerCount},
		{"manager-count", &config.ManagerCount, 1, localcluster.MaxManagerCount},
		{"base-port", &config.BasePort, 0, 65535},
	} {
		if *option.value < option.minimum || *option.value > option.maximum {
			return newUsageError("--%s is %d: expected %d to %d", option.name, *option.value, option.minimum, option.maximum)
		}
		if hasCluster && !command.Flags().Changed(option.name) {
			*option.value = 0
		}
	}
	return nil
}

func runDevCluster(ctx context.Context, options *globalOptions, config localcluster.Config) error {
	config.OnExit = func(_ localcluster.Node, err error) { options.printNotice("%v", err) }
	startContext, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	start := time.Now()
	stopProgress := options.startProgress(func(elapsed time.Duration) string {
		return fmt.Sprintf("starting the cluster (%s)", elapsed.Round(time.Second))
	})
	cluster, err := localcluster.Start(startContext, config)
	stopProgress()
	if err != nil {
		if ctx.Err() != nil {
			return nil // A signal during the start is a normal stop.
		}
		return err
	}
	if err := printDevCluster(options, cluster, time.Since(start)); err != nil {
		// err is not wrapped, since reportError prints nothing for a closed pipe.
		options.reportError(fmt.Errorf("stopping the cluster, since its description cannot be printed: %s", err.Error()))
	} else {
		<-ctx.Done()
	}
	return cluster.Stop()
}

func printDevCluster(options *globalOptions, cluster *localcluster.Cluster, startDuration time.Duration) error {
	managers, nodes := cluster.Managers(), cluster.Nodes()
	if options.isJSON {
		return options.printJSON(localcluster.Description{Managers: managers, Nodes: nodes})
	}
	var text strings.Builder
	fmt.Fprintf(&text, "rangefs is serving (managers: %d, servers: %d, started in %s).\n",
		len(managers), len(nodes)-len(managers), startDuration.Round(10*time.Millisecond))
	if nodes[0].HTTPAddress != "" {
		fmt.Fprintf(&text, "Dashboard: %s/\n", cluster.GetHTTPURL(nodes[0]))
	}
	fmt.Fprintf(&text, "Processes: %s\n\nIn another terminal:\n\n",
		options.formatName(filepath.Join(cluster.Directory(), localcluster.DescriptionFile)))
	fmt.Fprintf(&text, "  export RANGEFS_MANAGERS=%s", strings.Join(managers, ","))
	if slices.Equal(managers, localcluster.GetDefaultManagers()) {
		text.WriteString("  # the default")
	}
	if directory := cluster.AdminTLSDirectory(); directory != "" {
		fmt.Fprintf(&text, "\n  export RANGEFS_TLS_DIR=%q", directory)
	}
	text.WriteString("\n  rangefs fs create demo\n  rangefs mkdir -p demo:/shots/010\n  rangefs status\n\nPress Ctrl-C to stop.\n")
	_, err := fmt.Fprint(options.stdout, text.String())
	return err
}
