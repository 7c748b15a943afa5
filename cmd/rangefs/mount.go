package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/daemon/monitor"
	"github.com/mulberry-render-works/rangefs/internal/daemon/node"
	"github.com/mulberry-render-works/rangefs/internal/mount"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// mountOptions holds the flags of mount.
type mountOptions struct {
	dataDirectory, logFile     string
	adoptionToken, httpAddress string
	optionList                 []string
	isBackground, isInsecure   bool
	waitsForCluster            bool
	cacheTimeout               time.Duration
	cachesReads                bool
}

func newMountCommand(options *globalOptions) *cobra.Command {
	var mounting mountOptions
	var kernelOptions []string
	command := &cobra.Command{
		Use:   "mount FS[@SNAPSHOT][:/PATH] DIR",
		Short: "Mount a file system with FUSE",
		Long: `Mount the file system FS, or its directory PATH, on the directory DIR,
until umount, SIGHUP, SIGINT or SIGTERM.

The contents of files are stored in --data-dir, which must be the same shared storage for every mount
of FS. Without it, writes fail with EOPNOTSUPP.

While a partition is unavailable, system calls wait without limit, unless --timeout is set.

-o takes remount, ro, noexec, noacl, suid, dev, allow_other (the default for root), and any flag
as NAME=VALUE. For /etc/fstab, link /sbin/mount.rangefs to this program; see docs/mount.md.`,
		Example: `  rangefs mount show1 /mnt/show1 --data-dir /mnt/storage/rangefs
  rangefs mount show1:/software /opt/show1 --background -o ro,cache-timeout=10s,data-dir=/mnt/storage/rangefs`,
		Args: cobra.ExactArgs(2),
		// The flags in -o take precedence over the environment and the configuration file.
		PersistentPreRunE: func(command *cobra.Command, arguments []string) (err error) {
			if kernelOptions, err = applyMountOptions(command, mounting.optionList); err != nil {
				return err
			}
			return options.resolveSettings(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if slices.Contains(kernelOptions, "remount") {
				return mount.Remount(arguments[1], kernelOptions)
			}
			if options.hasTopLevelDataDirectory && !command.Flags().Changed("data-dir") {
				return newUsageError("data-dir in the configuration file is the state directory of a daemon, which a mount does not use; " +
					"pass --data-dir, or move that key to [manager] or [server]")
			}
			if mounting.cacheTimeout < 0 {
				return newUsageError("--cache-timeout is %s: expected 0 or more", mounting.cacheTimeout)
			}
			if mounting.isBackground && !isBackgroundProcess() {
				return startBackgroundProcess(command.Context())
			}
			name, subdirectory, _ := strings.Cut(arguments[0], ":")
			config := mount.Config{
				Client: options.getClientConfig(), FileSystemName: name, Subdirectory: subdirectory, MountPoint: arguments[1],
				CacheTimeout: mounting.cacheTimeout, CachesReads: mounting.cachesReads,
				DataDirectory: mounting.dataDirectory, AdoptionToken: mounting.adoptionToken, DisablesACLs: slices.Contains(kernelOptions, "noacl"),
				KernelOptions: slices.DeleteFunc(slices.Clone(kernelOptions), func(option string) bool { return option == "noacl" }),
			}
			if os.Getenv("GOMAXPROCS") == "" {
				config.MaxProcessorCount = runtime.GOMAXPROCS(0)
			}
			if !command.Flags().Changed("timeout") {
				config.Client.Timeout = 0
			}
			defer runtime.KeepAlive(make([]byte, heapBallastSize))
			return runMount(command.Context(), options, mounting, config)
		},
	}
	flags := command.Flags()
	// It is not a setting, since RANGEFS_DATA_DIR names the directory of a daemon.
	flags.StringVar(&mounting.dataDirectory, "data-dir", "", "`DIR` on shared storage, or s3://BUCKET/PREFIX, for the contents of files")
	flags.StringVar(&mounting.adoptionToken, "adopt-data-dir", "", "use a --data-dir that was refused as stale or as another file system's; the refusal names `TOKEN`")
	flags.StringVar(&mounting.httpAddress, "http-listen", "", "`HOST:PORT` for /metrics, /healthz, /readyz and /debug/pprof/")
	flags.BoolVar(&mounting.isInsecure, "insecure", false, "allow --http-listen off loopback without authentication")
	flags.StringSliceVarP(&mounting.optionList, "options", "o", nil, "comma-separated mount `OPTIONS`")
	flags.BoolVar(&mounting.isBackground, "background", false, "return once the file system is mounted")
	flags.BoolVar(&mounting.waitsForCluster, "wait", false, "keep trying until the cluster is available (the default for mount(8))")
	flags.BoolVar(&mounting.cachesReads, "cache-reads", false, "let read-only descriptors use the page cache; only for files that nobody changes while they are open")
	flags.DurationVar(&mounting.cacheTimeout, "cache-timeout", 0, "let the kernel cache names and attributes; other clients' changes then show that much later")
	flags.StringVar(&mounting.logFile, "log-file", "", "append the log to `FILE` (default: standard error, or syslog with --background)")
	addRemovedFlag(flags, "disable-path-cache", pathCacheRemovalReason)
	_ = command.MarkFlagDirname("data-dir")
	return command
}

// applyMountOptions sets the flags that an option list names, and returns the options for the kernel.
func applyMountOptions(command *cobra.Command, optionList []string) ([]string, error) {
	enabled := map[string]bool{"allow_other": os.Geteuid() == 0}
	for _, option := range optionList {
		name, value, hasValue := strings.Cut(strings.TrimSpace(option), "=")
		name = strings.ToLower(name)
		switch flag := command.Flags().Lookup(strings.ReplaceAll(name, "_", "-")); {
		case slices.Contains([]string{"ro", "noexec", "noacl", "suid", "dev", "allow_other", "remount"}, name) && !hasValue:
			enabled[name] = true
		case name == "rw":
			enabled["ro"] = false
		case name == "exec", name == "acl":
			enabled["no"+name] = false
		case name == "nosuid", name == "nodev":
			enabled[strings.TrimPrefix(name, "no")] = false
		case isIgnoredMountOption(name):
		case slices.Contains(optionList, "remount") && slices.Contains([]string{"user_id", "group_id", "max_read"}, name): // mount(8) repeats these.
		case flag != nil && name != "options" && (hasValue || flag.Value.Type() == "bool"):
			if !hasValue {
				value = "true"
			}
			if err := command.Flags().Set(flag.Name, value); err != nil {
				return nil, fmt.Errorf("mount option %q: %w", option, err)
			}
		default:
			return nil, fmt.Errorf("unknown mount option %q; to list several managers, repeat managers=HOST:PORT", option)
		}
	}
	maps.DeleteFunc(enabled, func(_ string, isEnabled bool) bool { return !isEnabled })
	return slices.Sorted(maps.Keys(enabled)), nil
}

// isIgnoredMountOption recognizes the options of mount(8) and systemd, and those that describe the default.
func isIgnoredMountOption(name string) bool {
	return strings.HasPrefix(name, "x-") || slices.Contains([]string{
		"", "defaults", "auto", "noauto", "user", "users", "nouser", "owner", "group", "_netdev", "nofail", "comment",
		"async", "noatime", "nodiratime", "relatime", "default_permissions",
	}, name)
}

func runMount(ctx context.Context, options *globalOptions, mounting mountOptions, config mount.Config) error {
	output, err := openMountLog(options, mounting)
	if err != nil {
		return err
	}
	if config.Logger, err = newLogger(output, "info", "text"); err != nil {
		return err
	}
	if !signal.Ignored(syscall.SIGHUP) { // A closed terminal sends it, often twice.
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	var metrics *monitor.Monitor
	if mounting.httpAddress != "" {
		if metrics, err = startMountMonitor(mounting, config); err != nil {
			return err
		}
		defer metrics.Close()
	}
	mounted, err := startMount(ctx, options.timeout, mounting.waitsForCluster, config)
	if err != nil {
		return err
	}
	defer metrics.Attach(mounted.GetMonitorSource())()
	config.Logger.Info("mounted", "file_system", config.FileSystemName, "mount_point", config.MountPoint, "data_dir", config.DataDirectory)
	if mounting.isBackground {
		releaseParentProcess()
	}
	select {
	case <-ctx.Done():
	case <-mounted.Unmounted():
	}
	if err := mounted.Close(); err != nil {
		config.Logger.Error("unmounted with uncommitted state", "error", err)
		return err
	}
	statistics := mounted.Statistics()
	config.Logger.Info("unmounted", "mount_point", config.MountPoint, "request_count", statistics.RequestCount,
		"retry_count", statistics.RetryCount)
	return nil
}

// startMount gives each attempt timeout.
func startMount(ctx context.Context, timeout time.Duration, waitsForCluster bool, config mount.Config) (*mount.Mount, error) {
	const retryDelay = time.Second
	if config.AdoptionToken != "" && storage.IsURL(config.DataDirectory) {
		timeout = max(timeout, timeout+storage.ProbeTimeout) // The sum may overflow.
	}
	for {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		mounted, err := mount.Start(attemptContext, config)
		cancel()
		isUnavailable := errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, admin.ErrUnavailable)
		if !waitsForCluster || !isUnavailable || clock.Sleep(ctx, retryDelay) != nil {
			return mounted, err
		}
		config.Logger.Warn("waiting for the cluster", "mount_point", config.MountPoint, "error", err)
	}
}

func startMountMonitor(mounting mountOptions, config mount.Config) (_ *monitor.Monitor, err error) {
	listener := node.Config{Insecure: mounting.isInsecure}
	if config.Client.TLSDirectory != "" {
		if listener.TLS, err = rpc.LoadTLSConfig(config.Client.TLSDirectory); err != nil {
			return nil, err
		}
	}
	return startMonitor(mounting.httpAddress, "mount", listener, config.Logger)
}
