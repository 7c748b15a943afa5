package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/daemon/resources"
)

// A worker process reads JSON values from its standard input: one workerAssignment, and then steps. It
// answers each step with a stepResult. It exits at the end of its input, so it cannot outlive its parent.

const (
	workerExitTimeout = 5 * time.Second
	// A worker collects garbage when its heap has grown by workerGCPercent. The ballast counts as live
	// heap but is never touched, so it is not resident.
	workerGCPercent    = 200
	ballastBytesPerCPU = 32 << 20
	// hugePageHeapSize is the part of a worker's heap that may use huge pages. Only what is used is resident.
	hugePageHeapSize = 512 << 20
)

type workerAssignment struct {
	Plan         generatorPlan
	Managers     []string
	TLSDirectory string
	Timeout      time.Duration
	// CleanupDirectory, if set, makes the worker do nothing but remove this directory when its input ends.
	CleanupDirectory string
}

func newGeneratorAssignment(plan generatorPlan, config *client.Config) workerAssignment {
	return workerAssignment{
		Plan: plan, Managers: config.Managers, TLSDirectory: config.TLSDirectory,
		Timeout: config.Timeout,
	}
}

type stepResult struct {
	Measurement   *Measurement
	Error         string
	IsUnavailable bool
}

// RunWorker is the main function of the processes that Config.WorkerCommand starts.
func RunWorker(ctx context.Context, input io.Reader, output io.Writer) error {
	decoder := json.NewDecoder(input)
	var assignment workerAssignment
	if err := decoder.Decode(&assignment); err != nil {
		return fmt.Errorf("read the worker's assignment: %w", err)
	}
	if assignment.CleanupDirectory != "" {
		_, _ = io.Copy(io.Discard, input) // An error also means that the parent is gone.
		return removeClusterDirectory(assignment.CleanupDirectory)
	}
	if err := assignment.Plan.validate(); err != nil {
		return err
	}
	target, err := newRemoteCluster(ctx, client.Config{
		Managers: assignment.Managers, TLSDirectory: assignment.TLSDirectory,
		Timeout: assignment.Timeout,
	})
	if err != nil {
		return err
	}
	defer target.Close()
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(workerGCPercent)
		ballast := make([]byte, ballastBytesPerCPU*runtime.GOMAXPROCS(0))
		defer runtime.KeepAlive(ballast)
		resources.AdviseHugeHeapPages(0, hugePageHeapSize)
	}
	g := newGenerator(assignment.Plan, target)
	defer g.Close()
	g.recorder.problemLog = log.New(os.Stderr, "", log.LstdFlags|log.Lmicroseconds|log.LUTC)
	serveSteps(ctx, g, decoder, json.NewEncoder(output))
	return nil
}

// serveSteps executes steps until the input ends, which also cancels the step in progress.
func serveSteps(ctx context.Context, g *generator, decoder *json.Decoder, encoder *json.Encoder) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	steps := make(chan step, 1)
	go func() {
		defer cancel()
		for s := (step{}); decoder.Decode(&s) == nil; {
			steps <- s
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return
		case s := <-steps:
			measurement, err := g.Execute(ctx, s)
			result := stepResult{Measurement: measurement, IsUnavailable: errors.Is(err, client.ErrUnavailable)}
			if err != nil {
				result.Error = err.Error()
			}
			if ctx.Err() != nil || encoder.Encode(result) != nil {
				return
			}
		}
	}
}

// workerProcess is the parent's end of a worker.
type workerProcess struct {
	command *exec.Cmd
	input   io.WriteCloser
	decoder *json.Decoder
}

func startWorker(commandLine []string, cpus []int, maxProcs int, assignment workerAssignment) (*workerProcess, error) {
	command := exec.Command(commandLine[0], commandLine[1:]...)
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", maxProcs))
	command.Stderr = os.Stderr
	// In its own process group, the worker does not receive the terminal's SIGINT.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, errors.Join(err, input.Close())
	}
	if err := localcluster.StartOnCPUs(command, cpus); err != nil {
		return nil, fmt.Errorf("start a worker process: %w", err)
	}
	w := &workerProcess{command: command, input: input, decoder: json.NewDecoder(output)}
	if err := json.NewEncoder(input).Encode(assignment); err != nil {
		w.Close()
		return nil, fmt.Errorf("send the assignment to worker process %d: %w", command.Process.Pid, err)
	}
	return w, nil
}

// Execute sends a step and waits for its result.
func (w *workerProcess) Execute(ctx context.Context, s step) (*Measurement, error) {
	defer context.AfterFunc(ctx, func() { _ = w.command.Process.Kill() })()
	var result stepResult
	err := json.NewEncoder(w.input).Encode(s)
	if err == nil {
		err = w.decoder.Decode(&result)
	}
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err != nil:
		return nil, fmt.Errorf("worker process %d ended without a result: %w", w.command.Process.Pid, err)
	case result.IsUnavailable:
		return nil, fmt.Errorf("%w: %s", client.ErrUnavailable, result.Error)
	case result.Error != "":
		return nil, errors.New(result.Error)
	}
	return result.Measurement, nil
}

// Close ends the worker's input, and waits until it has exited.
func (w *workerProcess) Close() {
	_ = w.input.Close()
	defer time.AfterFunc(workerExitTimeout, func() { _ = w.command.Process.Kill() }).Stop()
	_ = w.command.Wait() // Execute has reported any failure.
}
