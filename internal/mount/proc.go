package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// terminationSignals is the mask of the signals that interrupt a call. The kernel adds SIGKILL to every
// thread of a process that any other signal terminates without a core dump.
const terminationSignals = 1<<(syscall.SIGHUP-1) | 1<<(syscall.SIGINT-1) | 1<<(syscall.SIGQUIT-1) |
	1<<(syscall.SIGKILL-1) | 1<<(syscall.SIGTERM-1)

// hasOwnProc reports whether /proc belongs to the PID namespace of this process, whose thread ids are those of FUSE.
var hasOwnProc = sync.OnceValue(func() bool {
	text, _ := os.ReadFile("/proc/self/status")
	return threadStatus(text).getField("NSpid") == strconv.Itoa(os.Getpid())
})

// getProcDirectory returns the directory of a thread in /proc. In the /proc of another PID namespace the id belongs to an unrelated
// thread, so it then returns the directory of id 0, which never exists.
func getProcDirectory(threadID uint32) string {
	if !hasOwnProc() {
		threadID = 0
	}
	return "/proc/" + strconv.FormatUint(uint64(threadID), 10)
}

// threadStatus is the text of /proc/ID/status.
type threadStatus string

func readThreadStatus(threadID uint32) (threadStatus, error) {
	text, err := os.ReadFile(getProcDirectory(threadID) + "/status")
	return threadStatus(text), err
}

// getField returns the value of a field other than the first, Name, in which the kernel escapes line feeds.
func (s threadStatus) getField(name string) string {
	_, rest, _ := strings.Cut(string(s), "\n"+name+":")
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}

func (s threadStatus) getMask(name string) uint64 {
	mask, _ := strconv.ParseUint(s.getField(name), 16, 64) // An absent mask is empty.
	return mask
}

func (s threadStatus) getGroups() (groups []uint32) {
	for field := range strings.FieldsSeq(s.getField("Groups")) {
		if group, err := strconv.ParseUint(field, 10, 32); err == nil {
			groups = append(groups, uint32(group))
		}
	}
	return groups
}

// hasTerminationSignal reports whether an interrupted thread has one of terminationSignals pending. It
// returns fallback for a thread that it cannot inspect.
func hasTerminationSignal(threadID uint32, fallback bool) bool {
	status, err := readThreadStatus(threadID)
	if err != nil {
		return fallback
	}
	return (status.getMask("SigPnd")|status.getMask("ShdPnd"))&^status.getMask("SigBlk")&terminationSignals != 0
}

// readThreadActivity returns whether a thread runs or waits for a processor, and the clock ticks that it has used.
func readThreadActivity(threadID uint32) (isRunnable bool, ticks uint64) {
	const userTimeIndex = 11
	fields := readStatFields(threadID)
	if len(fields) < userTimeIndex+2 {
		return false, 0
	}
	for _, field := range fields[userTimeIndex:][:2] {
		value, _ := strconv.ParseUint(field, 10, 64)
		ticks += value
	}
	return fields[0] == "R", ticks
}

// readStatFields returns the fields of /proc/ID/stat after the name of the program, which can contain any character.
func readStatFields(threadID uint32) []string {
	return readStatFile(fmt.Sprintf("%s/task/%d/stat", getProcDirectory(threadID), threadID))
}

func readStatFile(path string) []string {
	text, _ := os.ReadFile(path)
	return strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
}

// exitStatusIndex is that of the field exit_code in the result of readStatFields.
const exitStatusIndex = 49

// isExitingAfterSignal reports whether a thread is ending by one of terminationSignals, or with the exit code 128 plus
// such a signal.
func isExitingAfterSignal(threadID uint32) bool {
	const signalExitBase = 128
	fields := readStatFields(threadID)
	if len(fields) <= exitStatusIndex {
		return false
	}
	value, _ := strconv.ParseUint(fields[exitStatusIndex], 10, 32)
	status := syscall.WaitStatus(value)
	signal := max(int(status.Signal()), status.ExitStatus()-signalExitBase)
	return signal > 0 && uint64(terminationSignals)>>(signal-1)&1 != 0
}

// threadMount is a line of /proc/ID/mountinfo, in whose paths the kernel escapes white space and backslashes.
type threadMount struct {
	id, device, root string
	isRangeFS        bool
}

// hasMount reports whether a mount in the namespace of the thread with procDirectory matches.
func hasMount(procDirectory string, matches func(threadMount) bool) bool {
	const deviceIndex, rootIndex = 2, 3
	text, _ := os.ReadFile(procDirectory + "/mountinfo")
	for line := range strings.Lines(string(text)) {
		if fields := strings.Split(line, " "); len(fields) > rootIndex &&
			matches(threadMount{fields[0], fields[deviceIndex], fields[rootIndex], strings.Contains(line, " - fuse.rangefs ")}) {
			return true
		}
	}
	return false
}

// hasExited is false for thread id 0.
func hasExited(threadID uint32) bool {
	return errors.Is(syscall.Kill(int(threadID), 0), syscall.ESRCH)
}
