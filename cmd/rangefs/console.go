package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"golang.org/x/term"
)

// console holds the standard streams and the output format.
type console struct {
	stdin  io.Reader
	stdout *outputStream
	stderr io.Writer
	isJSON bool

	isStdinTerminal, isStdoutTerminal, isStderrTerminal bool

	mutex             sync.Mutex // serializes output from several goroutines
	failure           error      // the reported error with the highest exit code
	isProgressVisible bool
}

// outputStream records whether anything was written.
type outputStream struct {
	writer    io.Writer
	hasOutput bool
}

func (s *outputStream) Write(data []byte) (int, error) {
	s.hasOutput = s.hasOutput || len(data) != 0
	size, err := s.writer.Write(data)
	if err != nil {
		return size, outputError{err}
	}
	return size, nil
}

// outputError is a failure to write to standard output, which ends a command.
type outputError struct{ error }

func newConsole(stdin, stdout, stderr *os.File) *console {
	return &console{
		stdin: stdin, stdout: &outputStream{writer: stdout}, stderr: stderr,
		isStdinTerminal:  term.IsTerminal(int(stdin.Fd())),
		isStdoutTerminal: term.IsTerminal(int(stdout.Fd())),
		isStderrTerminal: term.IsTerminal(int(stderr.Fd())),
	}
}

// printJSON prints the one JSON document of a command.
func (c *console) printJSON(document any) error {
	encoder := json.NewEncoder(c.stdout)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(document)
}

// printResult prints document with --json, and otherwise one formatted line.
func (c *console) printResult(document any, format string, arguments ...any) error {
	if c.isJSON {
		return c.printJSON(document)
	}
	_, err := fmt.Fprintln(c.stdout, escapeMessage(fmt.Sprintf(format, arguments...)))
	return err
}

// printList prints document with --json, and otherwise a table.
func (c *console) printList(document any, header []string, rows [][]string) error {
	if c.isJSON {
		return c.printJSON(document)
	}
	return c.printTable(header, rows)
}

// printTable prints aligned columns. It escapes every cell, and prints "-" for an empty one.
func (c *console) printTable(header []string, rows [][]string) error {
	buffered := bufio.NewWriter(c.stdout)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(header, "\t"))
	for _, row := range rows {
		for index, cell := range row {
			if row[index] = escapeMessage(cell); cell == "" {
				row[index] = "-"
			}
		}
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	return buffered.Flush()
}

// formatName returns a file name for standard output: unchanged for a pipe or a file, and quoted on
// a terminal if it contains a character that is not printable, a quote or a backslash.
func (c *console) formatName(name string) string {
	if c.isStdoutTerminal {
		if quoted := strconv.Quote(name); len(quoted) != len(name)+2 {
			return quoted
		}
	}
	return name
}

// escapeMessage replaces control characters and invalid UTF-8 with Go escape sequences.
func escapeMessage(message string) string {
	var escaped strings.Builder
	for len(message) != 0 {
		character, size := utf8.DecodeRuneInString(message)
		if strconv.IsPrint(character) && (character != utf8.RuneError || size != 1) {
			escaped.WriteString(message[:size])
		} else {
			escaped.WriteString(strings.Trim(strconv.Quote(message[:size]), `"`))
		}
		message = message[size:]
	}
	return escaped.String()
}

// printNotice prints one line on standard error.
func (c *console) printNotice(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clearProgress()
	fmt.Fprintln(c.stderr, escapeMessage(fmt.Sprintf(format, arguments...)))
}

// The intervals between two progress reports.
const (
	terminalProgressInterval = 500 * time.Millisecond
	logProgressInterval      = 5 * time.Second
)

// startProgress prints the result of describe on standard error periodically, until stop is called.
// On a terminal each report replaces the previous one.
func (c *console) startProgress(describe func(elapsed time.Duration) string) (stop func()) {
	interval := logProgressInterval
	if c.isStderrTerminal {
		interval = terminalProgressInterval
	}
	start, ticker, stopped := time.Now(), time.NewTicker(interval), make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for {
			select {
			case <-ticker.C:
				c.printProgress(describe(time.Since(start)))
			case <-stopped:
				return
			}
		}
	})
	return func() {
		ticker.Stop()
		close(stopped)
		group.Wait()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.clearProgress()
	}
}

func (c *console) printProgress(line string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clearProgress()
	if c.isProgressVisible = c.isStderrTerminal; !c.isProgressVisible {
		line += "\n"
	}
	fmt.Fprint(c.stderr, line)
}

// clearProgress erases the progress line of a terminal. The caller holds c.mutex.
func (c *console) clearProgress() {
	if c.isProgressVisible {
		fmt.Fprint(c.stderr, "\r\x1b[K")
		c.isProgressVisible = false
	}
}

// confirmAction returns nil if the user types expected on the terminal, or if isConfirmed (--yes) is set.
func (c *console) confirmAction(ctx context.Context, isConfirmed bool, warning, expected string) error {
	if isConfirmed {
		return nil
	}
	if !c.isStdinTerminal {
		return newUsageError("%s Standard input is not a terminal: pass --yes to confirm", warning)
	}
	fmt.Fprintf(c.stderr, "%s\nType %q to confirm: ", escapeMessage(warning), expected)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(c.stdin).ReadString('\n') // End of input is a refusal.
		answers <- strings.TrimSpace(answer)
	}()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case answer := <-answers:
		if answer != expected {
			return fmt.Errorf("not confirmed: the answer is not %q", expected)
		}
		return nil
	}
}

// formatRate describes count entries that took elapsed, such as "1200 entries in 2s (600/s)".
func formatRate(count uint64, elapsed time.Duration) string {
	return fmt.Sprintf("%d entries in %s (%.0f/s)", count, elapsed.Round(10*time.Millisecond), float64(count)/elapsed.Seconds())
}
