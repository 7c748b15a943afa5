package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
)

func newBufferConsole() (result *console, stdout, stderr *bytes.Buffer) {
	stdout, stderr = &bytes.Buffer{}, &bytes.Buffer{}
	return &console{stdin: strings.NewReader(""), stdout: &outputStream{writer: stdout}, stderr: stderr}, stdout, stderr
}

func TestUsageErrorsExitWithCode2(t *testing.T) {
	for commandLine, cause := range map[string]string{
		"unknown":                             `unknown command "unknown"`,
		"sttus":                               `unknown command "sttus" for "rangefs"; did you mean status?`,
		"fs":                                  "missing subcommand: expected one of accept, create, delete, list, set",
		"fs unknown":                          `unknown subcommand "unknown"`,
		"completion unknown":                  `unknown subcommand "unknown"`,
		"version --unknown":                   "--unknown",
		"version extra":                       "extra",
		"version --timeout 0":                 "--timeout",
		"version --managers host":             `invalid address "host"`,
		"version --managers ,":                "--managers is empty",
		"version --config /nonexistent":       "no such file",
		"ls":                                  "at least 1 arg",
		"du -s -d 1 fs:/":                     "summarize",
		"dev":                                 `"dir" not set`,
		"dev --dir unused --server-count 0":   "--server-count is 0",
		"fs set name":                         "at least one of the flags",
		"fs create name --range-size 0":       "--range-size is 0",
		"fs create name --range-size -1":      "--range-size",
		"cert init unused --days 0":           "--days is 0",
		"cert issue --ca a --role owner b":    `unknown role "owner"`,
		"server run --data-dir unused":        `"listen" not set`,
		"server run --wal-max-size 1,5MiB":    "positive size",
		"manager run --data-dir a --listen b": `invalid address "b" in --listen`,
	} {
		console, stdout, stderr := newBufferConsole()
		require.Equal(t, exitUsage, runCommandLine(t.Context(), strings.Fields(commandLine), console), commandLine)
		require.Contains(t, stderr.String(), cause, commandLine)
		require.Empty(t, stdout.String(), commandLine)
	}
}

func TestCommandsWithoutCluster(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"--help": "Namespace commands:", "du --help": "--human-readable", "version": "rangefs ", "version --json": `"go_version"`,
		"completion bash": "__start_rangefs", "__complete fs d": "delete",
	} {
		console, stdout, stderr := newBufferConsole()
		require.Zero(t, runCommandLine(t.Context(), strings.Fields(commandLine), console), "%s: %s", commandLine, stderr)
		require.Contains(t, stdout.String(), expected, commandLine)
	}
}

func TestEveryCommandHasAnExample(t *testing.T) {
	console, _, _ := newBufferConsole()
	visitCommands(newRootCommand(&globalOptions{console: console}), func(command *cobra.Command) {
		if command.Runnable() && !command.Hidden {
			require.Contains(t, command.Example, command.CommandPath())
		}
	})
}

func TestExitCodes(t *testing.T) {
	for expected, causes := range map[int][]error{
		exitFailure:     {syscall.ENOENT, fmt.Errorf("%w: %w", client.ErrUnavailable, context.Canceled)},
		exitUnavailable: {client.ErrUnavailable, client.ErrUnknownOutcome, admin.ErrUnavailable},
	} {
		for _, cause := range causes {
			require.Equal(t, expected, getExitCode(&fs.PathError{Err: cause}), cause)
		}
	}
	console, _, _ := newBufferConsole()
	console.reportError(client.ErrUnavailable)
	require.Equal(t, exitUnavailable, console.finishCommand("rangefs", syscall.ENOENT))
}

func TestJoinedErrorsAreOneLine(t *testing.T) {
	err := fmt.Errorf("stop: %w", errors.Join(errors.New("a\nb"), errors.Join(errors.New("c"), errors.New("d"))))
	require.Equal(t, `stop: a\nb; c; d`, formatError(err))
}

// The Go runtime exits with code 2 after a panic or a fatal error, as a usage error does.
func TestUnitsRestartAfterEveryExitCode(t *testing.T) {
	for _, role := range []string{"manager", "server"} {
		unit, err := os.ReadFile("../../packaging/systemd/rangefs-" + role + ".service")
		require.NoError(t, err)
		require.Regexp(t, `(?m)^Restart=on-failure$`, string(unit))
		require.NotRegexp(t, `(?m)^(RestartPreventExitStatus|SuccessExitStatus)=`, string(unit))
	}
}

func TestFormatMode(t *testing.T) {
	for mode, expected := range map[uint32]string{
		syscall.S_IFREG | 0o644: "-rw-r--r--", syscall.S_IFDIR | 0o1777: "drwxrwxrwt",
		syscall.S_IFREG | 0o6710: "-rws--s---", syscall.S_IFIFO | 0o7000: "p--S--S--T",
	} {
		require.Equal(t, expected, formatMode(mode))
	}
}

func FuzzNamesStayText(f *testing.F) {
	for _, name := range []string{"plain", "é", "\xff", "\x1b]0;title\a", "a\tb\nc", "\u202e", "\u009b", "\ufffd", `"\`} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		for _, text := range []string{escapeMessage(name), (&console{isStdoutTerminal: true}).formatName(name)} {
			require.True(t, utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }), "%q", text)
		}
		var buffer recordBuffer
		buffer.appendJSON((&entry{name: name, attributes: &client.Attributes{}}).buildDocument())
		var decoded entryDocument
		require.NoError(t, json.Unmarshal(buffer.Bytes()[1:], &decoded))
		require.Equal(t, name, cmp.Or(string(decoded.NameBase64), decoded.Name))
	})
}
