package mount

import (
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/contents"
)

// process is shared by the jobs that include it. The lock of fileSystem.processes guards referenceCount.
type process struct {
	id uint32
	// descriptor is a pidfd.
	descriptor, referenceCount int
}

// hasEnded is false while an exit waits for a write-back.
func (p *process) hasEnded() bool {
	for {
		if count, err := unix.Poll([]unix.PollFd{{Fd: int32(p.descriptor), Events: unix.POLLIN}}, 0); err != unix.EINTR {
			return count > 0
		}
	}
}

func (p *process) getOutcome() contents.JobOutcome {
	if !p.hasEnded() {
		return contents.JobNotFailed
	}
	// A zombie has its status in /proc, where it reads as 0 without the permission for the file io. Linux 6.15 keeps it after the wait(2).
	var status string
	isZombie := func() bool { return unix.PidfdSendSignal(p.descriptor, 0, nil, 0) == nil }
	if directory := getProcDirectory(p.id); isZombie() {
		fields := readStatFile(directory + "/stat")
		if _, err := os.ReadFile(directory + "/io"); err == nil && len(fields) > exitStatusIndex && isZombie() {
			status = fields[exitStatusIndex]
		}
	}
	if info := (unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}); unix.IoctlPidfdInfo(p.descriptor, &info) == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0 {
		status = strconv.Itoa(int(info.Exit_code))
	}
	switch status {
	case "":
		return contents.JobOutcomeUnknown
	case "0":
		return contents.JobNotFailed
	}
	return contents.JobFailed
}

// job implements contents.Job for the processes that have opened, closed or synced a handle, or have read a page through it.
type job struct {
	table *nodeMap[*process]

	mutex     sync.Mutex
	processes []*process
	// mappers has those of processes that have read a page. failedMapperCount counts those that have failed and were removed.
	mappers           map[*process]bool
	failedMapperCount int
	// hasUnknownProcess is set once a caller had no pidfd, as outside the PID namespace.
	hasUnknownProcess bool
	// hasUnknownHolder is set once the handle has outlasted its known users. Another process, such as a daemon's command, does not end the job.
	hasUnknownHolder bool
	// syncCount is the number of FSYNC requests in progress.
	syncCount atomic.Int64
	// endedPollCount is the number of consecutive polls at which the job had ended.
	endedPollCount int
}

// maxEndedPollCount bounds the wait for the write-back of an ended job. A handle that stays open for longer has an unknown holder,
// such as a daemon.
const maxEndedPollCount = 10

// expireProcesses is called at each poll of the file that meets no stall. It does nothing if j is nil.
func (j *job) expireProcesses() {
	if j == nil {
		return
	}
	hasEnded := j.HasEnded()
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.endedPollCount++; !hasEnded {
		j.endedPollCount = 0
	} else if j.endedPollCount >= maxEndedPollCount {
		j.removeProcesses((*process).hasEnded)
		j.hasUnknownHolder = true
	}
}

// removeExitingProcess follows the commit of a FLUSH. If an exit has sent that, no store of its process is left. It does nothing if j is nil.
func (j *job) removeExitingProcess(c call) {
	if j == nil {
		return
	}
	if status, err := readThreadStatus(c.threadID); err == nil && status.getField("VmSize") == "" {
		j.mutex.Lock()
		defer j.mutex.Unlock()
		j.removeProcesses(func(p *process) bool { return p.id == c.caller.processID })
		j.hasUnknownHolder = j.hasUnknownHolder || len(j.mappers) == 0
	}
}

// addProcess adds the caller of c, and removes the processes that have ended. It does nothing if j is nil.
func (j *job) addProcess(c call, isMapper bool) {
	if j == nil || int(c.caller.processID) == os.Getpid() { // copyAppend can fault in a page.
		return
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	id := c.caller.processID
	// A page fault must not poll every process.
	if index := slices.IndexFunc(j.processes, func(p *process) bool { return p.id == id }); index >= 0 &&
		(isMapper && j.mappers[j.processes[index]] && !j.processes[index].hasEnded() || !isMapper && len(j.processes) == 1) {
		return
	}
	var added *process
	j.table.update(uint64(id), func(known *process, found bool) (*process, bool) {
		if found && !known.hasEnded() {
			added = known
		} else if descriptor, err := unix.PidfdOpen(int(id), 0); err == nil {
			added = &process{id: id, descriptor: descriptor}
		} else {
			return known, found
		}
		added.referenceCount++
		return added, true
	})
	if added == nil {
		j.hasUnknownProcess = true
		return
	}
	isMapper = isMapper || j.mappers[added]
	j.removeProcesses(func(p *process) bool { return p == added || p.hasEnded() })
	if j.processes = append(j.processes, added); isMapper {
		if j.mappers == nil {
			j.mappers = map[*process]bool{}
		}
		j.mappers[added] = true
	}
}

// removeProcesses requires mutex.
func (j *job) removeProcesses(isRemoved func(*process) bool) {
	j.processes = slices.DeleteFunc(j.processes, func(p *process) bool {
		if !isRemoved(p) {
			return false
		}
		if j.mappers[p] && p.getOutcome() == contents.JobFailed {
			j.failedMapperCount++
		}
		delete(j.mappers, p)
		j.table.update(uint64(p.id), func(known *process, found bool) (*process, bool) {
			if p.referenceCount--; p.referenceCount == 0 {
				_ = unix.Close(p.descriptor)
			}
			return known, found && known.referenceCount > 0
		})
		return true
	})
}

// close follows the commit of the last write-back of the handle. It does nothing if j is nil.
func (j *job) close() {
	if j != nil {
		j.mutex.Lock()
		defer j.mutex.Unlock()
		j.removeProcesses(func(*process) bool { return true })
	}
}

// HasEnded implements contents.Job.
func (j *job) HasEnded() bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return !j.hasUnknownProcess && !j.hasUnknownHolder && len(j.processes) > 0 && !slices.ContainsFunc(j.processes, func(p *process) bool { return !p.hasEnded() })
}

// CountFailedMappers implements contents.Job.
func (j *job) CountFailedMappers() int {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.syncCount.Load() > 0 {
		return 0
	}
	count := j.failedMapperCount
	for p := range j.mappers {
		if p.getOutcome() == contents.JobFailed {
			count++
		}
	}
	return count
}

// GetOutcome implements contents.Job.
func (j *job) GetOutcome() (outcome contents.JobOutcome) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.hasUnknownProcess {
		outcome = contents.JobOutcomeUnknown
	}
	for _, p := range j.processes {
		outcome = max(outcome, p.getOutcome())
	}
	return outcome
}
