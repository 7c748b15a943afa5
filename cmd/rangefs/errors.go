package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
)

// The exit codes.
const (
	exitSuccess     = 0
	exitFailure     = 1
	exitUsage       = 2
	exitUnavailable = 75 // EX_TEMPFAIL
)

// usageError marks an error in the command line or the settings.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

func getExitCode(err error) int {
	switch {
	case err == nil:
		return exitSuccess
	case errors.As(err, &usageError{}):
		return exitUsage
	case errors.Is(err, context.Canceled):
		return exitFailure
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrUnknownOutcome), errors.Is(err, admin.ErrUnavailable):
		return exitUnavailable
	}
	return exitFailure
}

// getErrnoName returns a name such as "ENOENT", or "" if err wraps no errno.
func getErrnoName(err error) string {
	if errno, found := errors.AsType[syscall.Errno](err); found && getExitCode(err) == exitFailure {
		return unix.ErrnoName(errno)
	}
	return ""
}

// getMessage separates the errors of errors.Join by semicolons, at any depth. Other line breaks are users' text.
func getMessage(err error) string {
	causes := []error{errors.Unwrap(err)}
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		causes = joined.Unwrap()
	}
	message := err.Error()
	var lines, parts []string
	for _, cause := range causes {
		if cause != nil {
			lines, parts = append(lines, cause.Error()), append(parts, getMessage(cause))
		}
	}
	if message == strings.Join(lines, "\n") {
		return strings.Join(parts, "; ")
	}
	for index, line := range lines {
		message = strings.Replace(message, line, parts[index], 1)
	}
	return message
}

func formatError(err error) string {
	message := escapeMessage(getMessage(err))
	if name := getErrnoName(err); name != "" {
		return fmt.Sprintf("%s (%s)", message, name)
	}
	return message
}

// reportError prints err and makes the command fail once it returns. A command that continues after
// a failed argument calls it. It is safe for concurrent use, and ignores a nil err.
func (c *console) reportError(err error) {
	if err == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clearProgress()
	// A reader that stops early, such as head, needs no message.
	if output, _ := errors.AsType[outputError](err); !errors.Is(output.error, syscall.EPIPE) {
		fmt.Fprintln(c.stderr, "rangefs:", formatError(err))
	}
	// The highest code applies, so that a retryable failure is not hidden by a permanent one.
	if getExitCode(err) > getExitCode(c.failure) {
		c.failure = err
	}
}

type errorDocument struct {
	Error    string `json:"error"`
	Errno    string `json:"errno,omitempty"`
	ExitCode int    `json:"exit_code"`
}

// finishCommand reports the result of a command and returns the exit code.
func (c *console) finishCommand(commandPath string, err error) int {
	c.reportError(err)
	exitCode := getExitCode(c.failure)
	if exitCode == exitUsage {
		fmt.Fprintf(c.stderr, "Run '%s --help' for usage.\n", commandPath)
	}
	if c.failure != nil && c.isJSON && !c.stdout.hasOutput {
		_ = c.printJSON(errorDocument{c.failure.Error(), getErrnoName(c.failure), exitCode}) // The exit code already reports a failure.
	}
	return exitCode
}
