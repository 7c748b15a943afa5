package main

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/spf13/pflag"

	"github.com/mulberry-render-works/rangefs/internal/tool/bench"
)

// runOnMounts is bench with --mount.
func (o *benchOptions) runOnMounts(ctx context.Context, flags *pflag.FlagSet, options *globalOptions) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed && !slices.Contains([]string{"mount", "clients", "duration", "seed"}, flag.Name) {
			err = newUsageError("--%s cannot be combined with --mount", flag.Name)
		}
	})
	if err != nil {
		return err
	}
	config := bench.MountConfig{Directories: o.mountDirectories, WriterCount: bench.DefaultMountWriterCount, Duration: o.config.Duration, Seed: o.config.Seed}
	if flags.Changed("clients") {
		config.WriterCount = o.config.ClientCount
	}
	report, err := bench.RunOnMounts(ctx, config)
	switch {
	case errors.Is(err, bench.ErrInvalidConfig):
		return usageError{err}
	case err != nil:
		return err
	case options.isJSON:
		return options.printJSON(report)
	}
	return cmp.Or(printOperations(options, report.Operations), options.printResult(report,
		"%s frames/s; every answer for %d frames was right. The files are in %s.", formatFigure(report.FramesPerSecond), report.FrameCount, options.formatName(report.Directory)))
}
