// Command faultrunner records what clients send and receive while real processes fail, and checks the record.
//
// By default it starts a local cluster and injects the faults itself. With -managers it only records and
// checks, against a cluster whose faults are injected from outside. It prints a JSON report, and exits with 1
// if the report has a violation. See docs/testing.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

// options are the flags of the command.
type options struct {
	seed                    uint64
	duration, roundDuration time.Duration
	recoveryTimeout         time.Duration
	groupCount, mountCount  int
	partitionThreshold      uint64
	frameRate               float64
	outputDirectory         string

	managers     []string
	tlsDirectory string

	executable                string
	serverCount, managerCount int
	hasTLS                    bool
	faultNames                []string
	faultInterval             time.Duration
}

func parseOptions(arguments []string) (*options, error) {
	o := &options{faultNames: getFaultNames()}
	flags := flag.NewFlagSet("faultrunner", flag.ContinueOnError)
	addList := func(list *[]string, name, usage string) {
		flags.Func(name, usage, func(value string) error {
			*list = strings.FieldsFunc(value, func(character rune) bool { return character == ',' })
			return nil
		})
	}
	flags.Uint64Var(&o.seed, "seed", uint64(time.Now().Unix()), "seed of the workload and of the fault schedule")
	flags.DurationVar(&o.duration, "duration", time.Minute, "duration of the load and the faults")
	flags.DurationVar(&o.roundDuration, "round-duration", 20*time.Second, "duration of each history, which bounds the memory")
	flags.DurationVar(&o.recoveryTimeout, "recovery-timeout", 3*time.Minute, "time after which a cluster that does not recover is a violation")
	flags.IntVar(&o.groupCount, "group-count", 4, "subtrees in use at a time, with three workers each")
	flags.IntVar(&o.mountCount, "mount-count", 0, "FUSE mounts through which the workers make system calls, instead of using the Go API; needs root")
	flags.Uint64Var(&o.partitionThreshold, "partition-threshold", 200, "partition threshold and half of the range size")
	flags.Float64Var(&o.frameRate, "frame-rate", 0, "frames per second of concurrent frame output; 0 disables it")
	flags.StringVar(&o.outputDirectory, "output-directory", "", "`directory` for the local cluster and for failed histories (default: temporary, kept after a violation)")
	addList(&o.managers, "managers", "comma-separated `addresses` of an existing cluster, into which no fault is injected")
	flags.StringVar(&o.tlsDirectory, "tls-dir", "", "`directory` of an admin certificate, with -managers")
	flags.StringVar(&o.executable, "binary", "", "`path` of the rangefs binary (default: built with the go command)")
	flags.IntVar(&o.serverCount, "server-count", 5, "servers of the local cluster")
	flags.IntVar(&o.managerCount, "manager-count", 3, "managers of the local cluster")
	flags.BoolVar(&o.hasTLS, "tls", false, "use mutual TLS in the local cluster")
	addList(&o.faultNames, "faults", "comma-separated `kinds` of fault (default "+strings.Join(o.faultNames, ",")+")")
	flags.DurationVar(&o.faultInterval, "fault-interval", 2*time.Second, "mean duration of a fault, and of the gap after it")
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	switch {
	case flags.NArg() > 0:
		return nil, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	case min(o.duration, o.roundDuration) < time.Second || min(o.recoveryTimeout, o.faultInterval) <= 0:
		return nil, errors.New("-duration and -round-duration must be at least 1s, and -recovery-timeout and -fault-interval positive")
	case o.mountCount < 0 || o.mountCount > 0 && os.Geteuid() != 0:
		return nil, errors.New("-mount-count must not be negative, and needs root")
	case o.serverCount < 3 || o.managerCount < 3:
		return nil, errors.New("-server-count and -manager-count must be at least 3, so that the loss of one disk loses no data")
	}
	_, err := selectFaultKinds(o.faultNames)
	return o, err
}

func main() {
	o, err := parseOptions(os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, "faultrunner:", err)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // The first signal ends the load and the second ends the process.
	result, err := run(ctx, o, slog.New(slog.NewTextHandler(os.Stderr, nil)))
	if err == nil {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		if err = encoder.Encode(result); len(result.Violations) > 0 {
			err = fmt.Errorf("%d violations; logs and histories are in %s", result.ViolationCount, o.outputDirectory)
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "faultrunner:", err)
		os.Exit(1)
	}
}
