package contents_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
)

// startFaults disturbs machines, the servers and the store, and sweeps, until the result is called. Outages are shorter than a
// session, and no upload fails three times, so no write may be lost.
func (f *fixture) startFaults(seed uint64, machines []*machine) (stop func()) {
	var mutex sync.Mutex
	var failedAt time.Time
	storeRandom := rand.New(rand.NewPCG(seed, 2))
	f.store.SetFault(func(step object.Step, _ string) error {
		mutex.Lock()
		delay := time.Duration(storeRandom.IntN(2000)) * time.Microsecond
		fails := (step == object.StepSync || step == object.StepReply) && storeRandom.IntN(10) == 0 && time.Since(failedAt) > 2*time.Second
		if fails {
			failedAt = time.Now()
		}
		mutex.Unlock()
		if time.Sleep(delay); fails && step == object.StepReply {
			return syscall.EIO
		} else if fails {
			f.store.LosePower()
		}
		return nil
	})
	ctx, cancel := context.WithCancel(f.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for random := rand.New(rand.NewPCG(seed, 3)); ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond) {
			m, duration := machines[random.IntN(len(machines))], time.Duration(random.IntN(8000))*time.Millisecond
			switch random.IntN(5) {
			case 0:
				f.dropReplies(m)
			case 1:
				f.dropRequests(m)
			case 2:
				f.delayRequests(m, duration)
				time.Sleep(duration)
				continue
			case 3:
				server := f.Servers()[random.IntN(len(f.Servers()))]
				server.Kill()
				time.Sleep(duration / 4)
				server.Start()
				continue
			default:
				continue
			}
			time.Sleep(duration)
			f.reconnect(m)
		}
	})
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			_ = f.sweep() // An outage only postpones it.
		}
	})
	stop = func() {
		cancel()
		group.Wait()
		f.store.SetFault(nil)
	}
	f.t.Cleanup(stop)
	return stop
}

// repeatRead repeats a call that has no effect until the client does not give up on it.
func (f *fixture) repeatRead(call func() error) {
	f.t.Helper()
	err := call()
	for ; contents.IsTemporary(err); err = call() {
		time.Sleep(time.Millisecond)
	}
	require.NoError(f.t, err)
}

func (f *fixture) requireBytes(file *contents.File, expected []byte, offset, length int) {
	f.t.Helper()
	buffer, count := bytes.Repeat([]byte{'?'}, length), 0
	f.repeatRead(func() (err error) {
		count, err = file.ReadAt(f.ctx, buffer, int64(offset))
		return ignoreEOF(err)
	})
	expected = expected[min(offset, len(expected)):min(offset+length, len(expected))]
	require.True(f.t, bytes.Equal(expected, buffer[:count]), "%d bytes at offset %d, expected %d", count, offset, len(expected))
}

func resize(data []byte, size int) []byte {
	return append(data, make([]byte, max(size-len(data), 0))...)[:size]
}

// The machines take turns. Each sees its own writes at once, and those of the others after their Sync and its Refresh.
func TestFileEqualsAnArrayOfBytesUnderFaults(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				var machines []*machine
				var files []*contents.File
				for range 3 {
					machines = append(machines, f.addMachine(contents.Config{}))
					files = append(files, f.open(machines[len(files)]))
				}
				stopFaults, random := f.startFaults(seed, machines), rand.New(rand.NewPCG(seed, 1))
				scale := []int{100, 5000, 200_000}[seed%3]
				var model []byte
				for range 120 {
					file := files[random.IntN(len(files))]
					if random.IntN(2) == 0 {
						f.repeatRead(func() error { return file.BeginLock(f.ctx, false) })
					}
					f.repeatRead(func() error { return file.Refresh(f.ctx) })
					for range random.IntN(24) {
						model = f.applyRandomCall(random, file, model, scale)
					}
					require.NoError(t, file.Sync(f.ctx))
					file.EndLock()
				}
				stopFaults()
				for index, m := range machines {
					require.NoError(t, files[index].Close(f.ctx))
					require.NoError(t, m.Close(f.ctx))
					require.Zero(t, m.Statistics().BufferedBytes)
					require.Zero(t, m.Statistics().OpenInodeCount)
				}
				f.repeatRead(f.sweep)
				require.True(t, string(model) == f.readCommitted())
			})
		})
	}
}

func (f *fixture) applyRandomCall(random *rand.Rand, file *contents.File, model []byte, scale int) []byte {
	offset, data := random.IntN(scale), []byte(generateText(byte(random.Uint32()), 1+random.IntN(scale>>random.IntN(7))))
	end := offset + len(data)
	switch choice := random.IntN(40); {
	case choice < 14:
		require.NoError(f.t, file.WriteAt(f.ctx, data, int64(offset)))
		model = resize(model, max(len(model), end))
		copy(model[offset:], data)
	case choice < 19:
		cut := random.IntN(2) * random.IntN(len(data))
		require.NoError(f.t, file.AppendPart(f.ctx, data[:cut]))
		require.NoError(f.t, file.Append(f.ctx, data[cut:]))
		model = append(model, data...)
	case choice < 23:
		base := bytes.Clone(data)
		for range 5 {
			base[random.IntN(len(base))]++
		}
		require.NoError(f.t, file.WriteChanges(f.ctx, data, base, int64(offset)))
		for index := offset; index < min(end, len(model)); index++ {
			if data[index-offset] != base[index-offset] {
				model[index] = data[index-offset]
			}
		}
	case choice == 23:
		f.truncate(file, uint64(offset))
		model = resize(model, offset)
	case choice == 24:
		require.NoError(f.t, file.PunchHole(f.ctx, int64(offset), int64(len(data))))
		clear(model[min(offset, len(model)):min(end, len(model))])
	case choice == 25:
		time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
	case choice < 29:
		f.requireBytes(file, model, 0, len(model)+1)
	default:
		f.requireBytes(file, model, offset, len(data))
	}
	require.EqualValues(f.t, len(model), file.Info().Size())
	return model
}

// Each machine appends numbered records to one file, and sets its own bytes of a page of another.
func TestConcurrentAppendsAndWriteBacksAreKeptUnderFaults(t *testing.T) {
	const machineCount, recordCount = 3, 150
	formatRecord := func(machineIndex, index int) []byte {
		return fmt.Appendf(nil, "%d %d %s\n", machineIndex, index, bytes.Repeat([]byte{'a' + byte(machineIndex)}, index*index%3000))
	}
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.observer.WriteFile(f.ctx, "/page", make([]byte, machineCount*recordCount), 0o644))
				var machines []*machine
				var logs, pages []*contents.File
				for index := range machineCount {
					machines = append(machines, f.addMachine(contents.Config{}))
					page, err := machines[index].OpenFile(f.ctx, "/page", syscall.O_RDWR, 0)
					require.NoError(t, err)
					logs, pages = append(logs, f.open(machines[index])), append(pages, page)
				}
				stopFaults := f.startFaults(seed, machines)
				results := make(chan error, machineCount)
				for machineIndex := range machineCount {
					go func() {
						log, random := logs[machineIndex], rand.New(rand.NewPCG(seed, uint64(machineIndex)))
						page, errs := make([]byte, machineCount*recordCount), []error(nil)
						for index := range recordCount {
							record, base := formatRecord(machineIndex, index), bytes.Clone(page)
							page[index*machineCount+machineIndex] = 1
							errs = append(errs, log.AppendPart(f.ctx, record[:3]), pages[machineIndex].WriteChanges(f.ctx, page, base, 0))
							if time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond); random.IntN(3) == 0 {
								errs = append(errs, machines[machineIndex].CommitAll(f.ctx))
							}
							errs = append(errs, log.Append(f.ctx, record[3:]))
						}
						results <- errors.Join(append(errs, log.Close(f.ctx), pages[machineIndex].Close(f.ctx))...)
					}()
				}
				for range machineCount {
					require.NoError(t, <-results)
				}
				stopFaults()
				f.repeatRead(f.sweep)
				var counts [machineCount]int
				for line := range bytes.Lines([]byte(f.readCommitted())) {
					machineIndex := int(line[0] - '0')
					require.Equal(t, string(formatRecord(machineIndex, counts[machineIndex])), string(line))
					counts[machineIndex]++
				}
				require.Equal(t, [...]int{recordCount, recordCount, recordCount}, counts)
				page, err := f.observer.ReadFile(f.ctx, "/page")
				require.NoError(t, err)
				require.Equal(t, bytes.Repeat([]byte{1}, machineCount*recordCount), page)
			})
		})
	}
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
