package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/internal/daemon/monitor"
	"github.com/mulberry-render-works/rangefs/internal/daemon/node"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
	"github.com/mulberry-render-works/rangefs/internal/transport/batching"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// daemonOptions holds the flags that manager run and server run share.
type daemonOptions struct {
	config                 node.Config
	httpAddress            string
	logLevel, logFormat    string
	snapshotBytesPerSecond int64
}

// runDaemonFunc runs a daemon until ctx ends.
type runDaemonFunc func(ctx context.Context, environment node.Environment, config node.Config) error

// completeDaemonCommand adds the shared flags to a daemon's command, and makes all its flags settings.
func completeDaemonCommand(options *globalOptions, command *cobra.Command, run runDaemonFunc) *cobra.Command {
	var daemon daemonOptions
	config, tuning := &daemon.config, &daemon.config.StoreTuning
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "`NAME` of this node, unique in the cluster (default: the host name)")
	flags.StringVar(&config.ListenAddress, "listen", "", "`HOST:PORT` to listen on (required)")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "`HOST:PORT` at which others reach this node (default: --listen)")
	flags.StringVar(&config.StateDirectory, "data-dir", "", "the state directory `DIR`, for the log and the checkpoints (required)")
	flags.BoolVar(&config.Insecure, "insecure", false, "allow listening off loopback without authentication")
	flags.StringVar(&daemon.httpAddress, "http-listen", "", "`HOST:PORT` for /metrics, /healthz, /readyz, /debug/pprof/ and a manager's dashboard")
	flags.StringVar(&daemon.logLevel, "log-level", "info", "`LEVEL`: debug, info, warn or error")
	flags.StringVar(&daemon.logFormat, "log-format", "text", "`FORMAT`: text or json")
	flags.Var((*byteSize)(&tuning.SegmentBytes), "wal-segment-size", "size of a WAL segment (default 8MiB)")
	flags.Var((*byteSize)(&tuning.MaxLiveLogBytes), "wal-max-size", "bound on the log that a restart replays (default 128MiB)")
	flags.Var((*byteSize)(&tuning.CheckpointLogBytes), "checkpoint-log-size", "least log of one replica that triggers its checkpoint (default 1MiB)")
	flags.Var((*byteSize)(&tuning.CheckpointBytesPerSecond), "checkpoint-rate", "checkpoint writes per second (default 256MiB)")
	flags.Var((*byteSize)(&daemon.snapshotBytesPerSecond), "snapshot-rate", "snapshots sent per second (default 200MiB)")
	flags.DurationVar(&config.MaxPollInterval, "max-poll-interval", batching.DefaultMaxPollInterval,
		"under load from many clients, how long a request may wait to be read with others; negative: never")
	addRemovedFlag(flags, "disable-leader-leases", "leader leases are gone and a follower confirms every read")
	flags.BoolVar(&config.SkipManagerWitnesses, "skip-manager-witnesses", false, "start after a reboot without a majority of the managers; only for their recovery")
	addRemovedFlag(flags, "skip-peer-witnesses", "'rangefs confirm-disks' replaces it and needs no restart")
	markSettings(flags)
	_ = command.MarkFlagRequired("listen")
	_ = command.MarkFlagRequired("data-dir")
	_ = command.MarkFlagDirname("data-dir")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		return daemon.runDaemon(command.Context(), options, command.Parent().Name(), run)
	}
	return command
}

func (d *daemonOptions) runDaemon(ctx context.Context, options *globalOptions, role string, run runDaemonFunc) error {
	logger, err := newLogger(options.stderr, d.logLevel, d.logFormat)
	if err != nil {
		return err
	}
	config, err := d.buildConfig(options)
	if err != nil {
		return err
	}
	if d.httpAddress != "" {
		if config.Monitor, err = startMonitor(d.httpAddress, role, config, logger); err != nil {
			return err
		}
		defer config.Monitor.Close()
	}
	tuneRuntime()
	logger.Info("starting", "role", role, "name", config.Name, "version", getBuildInfo().Version,
		"listen", config.ListenAddress, "data_dir", config.StateDirectory, "tls", config.TLS != nil)
	if err := run(ctx, node.SystemEnvironment(logger), config); errors.Is(err, rpc.ErrClusterMismatch) {
		return fmt.Errorf("%w. Correct --managers. If the managers have lost their disks, keep %q and rebuild them with --rebuild-from. "+
			"Only if its cluster is no longer needed, start with an empty --data-dir", err, config.StateDirectory)
	} else if err != nil {
		return err
	}
	logger.Info("stopped")
	return nil
}

func (d *daemonOptions) buildConfig(options *globalOptions) (config node.Config, err error) {
	config = d.config
	config.Managers, config.SnapshotBytesPerSecond = options.managers, int(d.snapshotBytesPerSecond)
	if config.StateDirectory == "" {
		return config, newUsageError("--data-dir is empty")
	}
	if size := config.StoreTuning.SegmentBytes; size > store.MaxSegmentBytes {
		return config, newUsageError("--wal-segment-size is %d bytes: expected at most 1GiB", size)
	}
	if rate := config.SnapshotBytesPerSecond; rate != 0 && rate < multiraft.MinSnapshotBytesPerSecond {
		return config, newUsageError("--snapshot-rate is %d bytes per second: expected at least 128KiB, or transfers time out", rate)
	}
	if err := validateAddress("--listen", config.ListenAddress); err != nil {
		return config, err
	}
	if config.AdvertiseAddress != "" {
		if err := validateAddress("--advertise", config.AdvertiseAddress); err != nil {
			return config, err
		}
	}
	// A manager finds its own address in Managers, which validateSettings converted to lower case.
	config.ListenAddress, config.AdvertiseAddress = strings.ToLower(config.ListenAddress), strings.ToLower(config.AdvertiseAddress)
	if config.Name == "" {
		if config.Name, err = os.Hostname(); err != nil {
			return config, fmt.Errorf("--name is not set: %w", err)
		}
	}
	if options.tlsDirectory != "" {
		config.TLS, err = rpc.LoadTLSConfig(options.tlsDirectory)
	}
	return config, err
}

// startMonitor serves metrics, health checks, pprof and, on a manager, the dashboard.
func startMonitor(address, role string, config node.Config, logger *slog.Logger) (*monitor.Monitor, error) {
	if err := validateAddress("--http-listen", address); err != nil {
		return nil, err
	}
	machineName, _ := os.Hostname() // The addresses name the node too.
	hostNames := []string{machineName}
	for _, address := range []string{address, config.ListenAddress, config.AdvertiseAddress} {
		if host, _, err := net.SplitHostPort(address); err == nil {
			hostNames = append(hostNames, host)
		}
	}
	started, err := monitor.Start(monitor.Config{Address: address, TLS: config.TLS, Insecure: config.Insecure, HostNames: hostNames,
		Role: role, Version: getBuildInfo().Version, StateDirectory: config.StateDirectory, Logger: logger})
	if err != nil {
		return nil, fmt.Errorf("--http-listen: %w", err)
	}
	logger.Info("serving HTTP", "url", started.URL())
	return started, nil
}
