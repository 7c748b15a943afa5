package main

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
)

const waitNoticeDelay = 3 * time.Second

// commandGroup is one section of the help.
type commandGroup struct {
	title        string
	constructors []func(*globalOptions) *cobra.Command
}

// listCommandGroups is the table of top-level commands. To add a command, add its constructor.
func listCommandGroups() []commandGroup {
	type constructors = []func(*globalOptions) *cobra.Command
	return []commandGroup{
		{"Cluster", constructors{
			newDevCommand,
			newStatusCommand,
			newTopCommand,
			newClientCommand,
			newFsCommand,
			newPartitionCommand,
			newServerCommand,
			newManagerCommand,
			newConfirmDisksCommand,
			newCertCommand,
		}},
		{"Namespace", constructors{
			newLsCommand,
			newStatCommand,
			newFindCommand,
			newDuCommand,
			newQuotaCommand,
			newMkdirCommand,
			newTouchCommand,
			newMvCommand,
			newLnCommand,
			newRmCommand,
			newTrashCommand,
			newImportCommand,
			newSyncCommand,
			newMountCommand,
		}},
		{"Other", constructors{
			newFsckCommand,
			newSnapshotCommand,
			newDumpCommand,
			newLoadCommand,
			newGcCommand,
			newLockCommand,
			newBenchCommand,
			newVersionCommand,
		}},
	}
}

// globalOptions holds the flags that every command accepts, and the standard streams.
type globalOptions struct {
	*console
	managers     []string
	tlsDirectory string
	timeout      time.Duration
	configPath   string
	// hasTopLevelDataDirectory is set if the configuration file has data-dir outside its tables.
	hasTopLevelDataDirectory bool
}

func newRootCommand(options *globalOptions) *cobra.Command {
	root := &cobra.Command{
		Use:   "rangefs",
		Short: "The metadata layer of a distributed file system",
		Long: `rangefs is the metadata layer of a distributed file system.

Paths are written FS:/a/b. Exit codes: 0 success, 1 failure, 2 usage error, 75 unavailable (retry).`,
		Example: `  rangefs dev --dir /tmp/rangefs &
  rangefs fs create show1
  rangefs mkdir -p show1:/shots/010
  rangefs ls -l show1:/shots`,
		Version:           getBuildInfo().Version,
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: options.resolveSettings,
	}
	root.SetOut(options.stdout)
	root.SetErr(options.stderr)
	flags := root.PersistentFlags()
	flags.StringSliceVar(&options.managers, "managers", localcluster.GetDefaultManagers(), "comma-separated `HOST:PORT` addresses of the managers")
	flags.StringVar(&options.tlsDirectory, "tls-dir", "", "`DIR` with the certificate from 'rangefs cert issue'; enables mutual TLS")
	flags.DurationVar(&options.timeout, "timeout", 30*time.Second, "how long to retry each request")
	flags.BoolVar(&options.isJSON, "json", false, "print one JSON document")
	markSettings(flags)
	flags.StringVar(&options.configPath, "config", "", "TOML `FILE` with settings (default $RANGEFS_CONFIG)")

	for _, group := range listCommandGroups() {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title + " commands:"})
		for _, newCommand := range group.constructors {
			command := newCommand(options)
			command.GroupID = group.title
			root.AddCommand(command)
		}
	}
	visitCommands(root, func(command *cobra.Command) { command.LocalFlags().VisitAll(normalizeFlag) })
	options.addCompletions(root)
	root.SetHelpCommandGroupID("Other")
	root.SetCompletionCommandGroupID("Other")
	return root
}

// newParentCommand returns a command that only holds subcommands.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary}
	command.AddCommand(subcommands...)
	return command
}

// runCommandLine executes one command line and returns its exit code.
func runCommandLine(ctx context.Context, arguments []string, console *console) int {
	root := newRootCommand(&globalOptions{console: console})
	root.SetArgs(arguments)
	root.InitDefaultCompletionCmd()
	hasRun := false
	visitCommands(root, func(command *cobra.Command) {
		run := command.RunE
		if run == nil {
			if !command.HasParent() || !command.HasSubCommands() {
				return
			}
			run = rejectSubcommand
			command.Args = cobra.ArbitraryArgs
		}
		command.RunE = func(command *cobra.Command, arguments []string) error {
			hasRun = true
			return run(command, arguments)
		}
	})
	command, err := root.ExecuteContextC(ctx)
	if err != nil && !hasRun {
		err = usageError{formatSuggestions(err)} // Cobra rejected a flag or an argument, or a setting is invalid.
	}
	return console.finishCommand(command.CommandPath(), err)
}

// formatSuggestions puts the commands that Cobra suggests for an unknown one on the line of its error.
func formatSuggestions(err error) error {
	if problem, names, found := strings.Cut(err.Error(), "\n\nDid you mean this?\n"); found {
		return fmt.Errorf("%s; did you mean %s?", problem, strings.Join(strings.Fields(names), " or "))
	}
	return err
}

func visitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, child := range command.Commands() {
		visitCommands(child, visit)
	}
}

// rejectSubcommand replaces Cobra's behavior for a missing or unknown subcommand, which is to succeed.
func rejectSubcommand(command *cobra.Command, arguments []string) error {
	var names []string
	for _, child := range command.Commands() {
		names = append(names, child.Name())
	}
	problem := "missing subcommand"
	if len(arguments) != 0 {
		problem = fmt.Sprintf("unknown subcommand %q", arguments[0])
	}
	return newUsageError("%s: expected one of %s", problem, strings.Join(names, ", "))
}

// getClientConfig returns the client configuration that the global flags describe.
func (o *globalOptions) getClientConfig() client.Config {
	return client.Config{Managers: o.managers, TLSDirectory: o.tlsDirectory, Timeout: o.timeout, Logger: slog.New(limitNoticeHandler{slog.DiscardHandler, o.console})}
}

// runWithClient returns a RunE function that connects, calls run and disconnects.
func (o *globalOptions) runWithClient(run func(ctx context.Context, connection *client.Client, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		connection, err := client.Dial(command.Context(), o.getClientConfig())
		if err != nil {
			return err
		}
		defer connection.Close()
		return run(command.Context(), connection, arguments)
	}
}

// runWithAdmin returns a RunE function that calls run with a client of the managers. The context of
// run ends after --timeout.
// runWithFileSystem opens the file system that the first argument names.
func (o *globalOptions) runWithFileSystem(run func(ctx context.Context, fileSystem *client.FileSystem) error) func(*cobra.Command, []string) error {
	return o.runWithClient(func(ctx context.Context, connection *client.Client, arguments []string) error {
		fileSystem, err := connection.OpenFileSystem(ctx, arguments[0])
		if err != nil {
			return err
		}
		return run(ctx, fileSystem)
	})
}

func (o *globalOptions) runWithAdmin(run func(ctx context.Context, managers *admin.Client, arguments []string) error) func(*cobra.Command, []string) error {
	return o.runWithClient(func(ctx context.Context, connection *client.Client, arguments []string) error {
		ctx, cancel := context.WithTimeout(ctx, o.timeout)
		defer cancel()
		defer o.scheduleWaitNotice().Stop()
		return run(ctx, connection.Admin(), arguments)
	})
}

// scheduleWaitNotice explains a slow answer from the managers, unless the timer is stopped first. The
// usual cause is a wrong address.
func (o *globalOptions) scheduleWaitNotice() *time.Timer {
	return time.AfterFunc(waitNoticeDelay, func() {
		o.printNotice("Waiting up to %s (--timeout) for the managers at %s (--managers).", o.timeout, strings.Join(o.managers, ","))
	})
}
