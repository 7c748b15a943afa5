package resources

import (
	"runtime/debug"
	"runtime/metrics"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// targetPercent is the share of the limit within which the garbage collector keeps the process while it can.
	// It is below the level at which a server leaves MEMORY_STATE_HIGH.
	targetPercent = 75
	// minHeapGrowthPercent is the garbage that is always allowed, so that collections never run back to back.
	minHeapGrowthPercent = 25
	// maxReserve, or a quarter of the limit if that is less, is kept for the buffers of Raft and the WAL. They
	// grow when the process falls behind, by an amount that does not depend on the limit.
	maxReserve = 64 << 20
)

// GetMemoryLimit returns the memory of the machine, or the limit of this process's cgroup if that is lower.
func GetMemoryLimit() uint64 {
	total, _ := memlimit.FromSystem() // Zero, for no limit, if it is unknown.
	if limit, err := memlimit.FromCgroup(); err == nil {
		return min(limit, total)
	}
	return total
}

// GetBufferReserve returns the bytes that MemoryMeter adds to the resident size under limit.
func GetBufferReserve(limit uint64) uint64 { return min(limit/4, maxReserve) }

// MemoryMeter measures the memory of the process, and keeps garbage from counting toward its limit. It changes
// a setting of the Go runtime, so a process has at most one. See journal/quota-and-memory-limit.md.
type MemoryMeter struct {
	limit uint64
	// configuredGoLimit is GOMEMLIMIT, and goLimit the value in effect.
	configuredGoLimit, goLimit int64
	samples                    []metrics.Sample
}

// NewMemoryMeter returns a meter for a limit in bytes.
func NewMemoryMeter(limit uint64) *MemoryMeter {
	return &MemoryMeter{limit: limit, configuredGoLimit: debug.SetMemoryLimit(-1), samples: []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"},
	}}
}

// Measure returns the resident size plus the reserve, and gives the Go runtime as its soft limit what the rest of the process,
// mostly the pages of the trees, leaves of targetPercent.
func (m *MemoryMeter) Measure() (uint64, error) {
	usage, err := GetResidentBytes()
	if err != nil {
		return 0, err
	}
	usage += GetBufferReserve(m.limit)
	metrics.Read(m.samples)
	get := func(index int) int64 { return int64(m.samples[index].Value.Uint64()) }
	goBytes, freeBytes, objectBytes, liveBytes := get(0)-get(1), get(2), get(3), get(4)
	available := int64(m.limit/100*targetPercent) - max(int64(usage)-goBytes, 0)
	required := goBytes - freeBytes - objectBytes + liveBytes + liveBytes*minHeapGrowthPercent/100
	// A change stops the world, so small ones are skipped.
	if goLimit := min(max(available, required), m.configuredGoLimit); max(goLimit-m.goLimit, m.goLimit-goLimit) > int64(m.limit/100) {
		m.goLimit = goLimit
		debug.SetMemoryLimit(goLimit)
	}
	return usage, nil
}
