package harness

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Timeout bounds each command and each wait. It only ends a test that hangs.
const Timeout = 2 * time.Minute

// CLI runs rangefs commands for one test. They inherit no RANGEFS_* variable.
type CLI struct {
	T testing.TB
	// Environment holds additional KEY=VALUE entries.
	Environment []string
	// executable defaults to the result of GetBinary.
	executable string
}

// Result is the outcome of a command.
type Result struct {
	ExitCode       int
	Stdout, Stderr string
}

// WithEnvironment returns a CLI with more KEY=VALUE entries, which override earlier ones.
func (c CLI) WithEnvironment(entries ...string) CLI {
	c.Environment = slices.Concat(c.Environment, entries)
	return c
}

// NewCommand returns a command that is not started. It is killed after Timeout, or when the test ends.
func (c CLI) NewCommand(arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	command := exec.CommandContext(ctx, cmp.Or(c.executable, GetBinary(c.T)), arguments...)
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "RANGEFS_") })
	command.Env = append(command.Env, c.Environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	c.T.Cleanup(cancel)
	return command
}

// Run runs a command to completion.
func (c CLI) Run(arguments ...string) Result {
	c.T.Helper()
	return c.RunCommand(c.NewCommand(arguments...))
}

// RunCommand runs a command from NewCommand, and captures the streams that it does not redirect.
func (c CLI) RunCommand(command *exec.Cmd) Result {
	c.T.Helper()
	var stdout, stderr bytes.Buffer
	if command.Stdout == nil {
		command.Stdout = &stdout
	}
	if command.Stderr == nil {
		command.Stderr = &stderr
	}
	if err := command.Run(); !errors.As(err, new(*exec.ExitError)) {
		require.NoError(c.T, err)
	}
	return Result{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// RequireSuccess runs a command that must exit with code 0, and returns its standard output.
func (c CLI) RequireSuccess(arguments ...string) string {
	c.T.Helper()
	result := c.Run(arguments...)
	require.Zero(c.T, result.ExitCode, "rangefs %.300q: %s", arguments, result.Stderr)
	return result.Stdout
}

// RequireFailure runs a command that must exit with exitCode and print cause on standard error.
func (c CLI) RequireFailure(exitCode int, cause string, arguments ...string) Result {
	c.T.Helper()
	result := c.Run(arguments...)
	require.Equal(c.T, exitCode, result.ExitCode, "rangefs %.300q: %s", arguments, result.Stderr)
	require.Contains(c.T, result.Stderr, cause, "rangefs %.300q", arguments)
	return result
}

// RunJSON runs a command with --json, which must succeed and print one document, and decodes it.
func RunJSON[Document any](c CLI, arguments ...string) (document Document) {
	c.T.Helper()
	output := c.RequireSuccess(append([]string{"--json"}, arguments...)...)
	require.NoError(c.T, json.Unmarshal([]byte(output), &document), "rangefs %q printed %.2000s", arguments, output)
	return document
}

// WaitUntil polls condition on the test's goroutine, and fails the test after Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout after %s while waiting until %s", Timeout, description)
	}
}
