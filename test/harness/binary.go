// Package harness runs the rangefs binary and clusters of real processes from tests. A test package
// that uses it declares:
//
//	func TestMain(m *testing.M) { harness.Main(m) }
package harness

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
)

// Main sets both, and removes buildDirectory after the tests.
var binaryPath, buildDirectory string

// Main builds the binary once, with the race detector if the tests have it, runs the tests under a supervisor, and exits.
// RANGEFS_TEST_BINARY names a binary to use instead.
func Main(m *testing.M) {
	run := superviseTests
	if _, isSupervised := os.LookupEnv(runProcessVariable); isSupervised {
		run = func() (int, error) { return runTests(m) }
	}
	exitCode, err := run()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(exitCode)
}

func runTests(m *testing.M) (exitCode int, err error) {
	// By default a program with the race detector sleeps for a second when it exits, and reports a race only in
	// the exit code, which a daemon that is killed never returns.
	if err := os.Setenv("GORACE", "atexit_sleep_ms=0 halt_on_error=1 "+os.Getenv("GORACE")); err != nil {
		return 1, err
	}
	if err := acquireRunLock(); err != nil {
		return 1, err
	}
	if buildDirectory, err = os.MkdirTemp("", "rangefs-binary-"); err != nil {
		return 1, err
	}
	defer os.RemoveAll(buildDirectory)
	if binaryPath = os.Getenv("RANGEFS_TEST_BINARY"); binaryPath != "" {
		return m.Run(), nil
	}
	binaryPath = filepath.Join(buildDirectory, "rangefs")
	if err := BuildBinary(binaryPath); err != nil {
		return 1, err
	}
	return m.Run(), nil
}

// BuildBinary builds rangefs at path, with the race detector if the running program has it.
func BuildBinary(path string) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	command := exec.Command("go", "build", fmt.Sprint("-race=", HasRaceDetector()), "-buildvcs=false", "-pgo=off", "-o", path, "./cmd/rangefs")
	command.Dir = getModuleDirectory()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build rangefs: %w\n%s", err, output)
	}
	return nil
}

// HasRaceDetector reports whether the running program was built with -race.
func HasRaceDetector() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func getModuleDirectory() string {
	_, file, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(file), "..", "..")
}

// recordSources reads the source directories of the binary. go test records the directories that a
// running test reads, and so discards its cached result when a file in them changes.
var recordSources = sync.OnceFunc(func() {
	for _, name := range []string{"client", "cmd", "internal", "proto"} {
		_ = filepath.WalkDir(filepath.Join(getModuleDirectory(), name), func(string, fs.DirEntry, error) error { return nil })
	}
})

// GetBinary returns the path of the rangefs binary.
func GetBinary(t testing.TB) string {
	t.Helper()
	if binaryPath == "" {
		t.Fatal("TestMain did not call harness.Main")
	}
	recordSources()
	return binaryPath
}
