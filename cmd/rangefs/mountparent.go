package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// listOmittedOptions returns those of suid and dev that the user has given to the parent process, if that is mount(8).
// They are its defaults, so it passes a helper only nosuid and nodev. Any failure leaves them off.
func listOmittedOptions(mountPoint string) []string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", os.Getppid()))
	commandLine := strings.Split(strings.TrimSuffix(string(text), "\x00"), "\x00")
	flags := pflag.NewFlagSet("mount", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	flags.SetOutput(io.Discard)
	options, fstab := flags.StringSliceP("options", "o", nil, ""), flags.StringP("fstab", "T", "/etc/fstab", "")
	for shorthand, name := range map[string]string{"n": "no-mtab", "r": "read-only", "s": "sloppy", "v": "verbose", "w": "rw"} {
		flags.BoolP(name, shorthand, false, "") // An unknown flag would take the next argument for its value.
	}
	if os.Getuid() != 0 || filepath.Base(commandLine[0]) != "mount" || flags.Parse(commandLine[1:]) != nil {
		return nil
	}
	if flags.NArg() < 2 { // mount(8) ignores fstab if it has both a source and a mount point.
		entry, err := exec.Command("/bin/findmnt", "--fstab", "--tab-file", *fstab, "--first-only", "--noheadings", "--output", "OPTIONS", "--mountpoint", mountPoint).Output()
		if _, hasRun := errors.AsType[*exec.ExitError](err); hasRun && flags.NArg() == 1 && slices.Contains(*options, "remount") {
			return []string{"suid", "dev"} // Without an entry, mount(8) passes the present nosuid and nodev.
		}
		*options = append(*options, strings.Split(strings.TrimSpace(string(entry)), ",")...)
	}
	return slices.DeleteFunc(*options, func(option string) bool { return option != "suid" && option != "dev" })
}
