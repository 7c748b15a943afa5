package bench

import (
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

// plantedFault corrupts one call. corrupt reports false, after applying the call, if it is unsuitable.
type plantedFault struct {
	name      string
	workload  string
	operation operation
	corrupt   func(call *modelCall) (isCorrupted bool, err error)
	// expected is part of the description of the first wrong answer.
	expected string
}

func skipEffect(*modelCall) (bool, error) { return true, nil }

// modifyAnswer applies the call, and then modifies an answer that is a success and has enough entries.
func modifyAnswer(modify func(call *modelCall)) func(*modelCall) (bool, error) {
	return func(call *modelCall) (bool, error) {
		if err := call.apply(); err != nil || (call.operation == operationList && len(call.entries) < 20) {
			return false, err
		}
		modify(call)
		return true, nil
	}
}

// findOldestEntry returns the index of an entry whose frame was completed long ago.
func findOldestEntry(call *modelCall) int {
	oldest := slices.MinFunc(call.entries, func(a, b entry) int { return int(a.inode) - int(b.inode) })
	return slices.Index(call.entries, oldest)
}

func replaceError(actual, replacement error, suffix string) func(*modelCall) (bool, error) {
	return func(call *modelCall) (bool, error) {
		err := call.apply()
		if err != actual || !strings.HasSuffix(call.path, suffix) { //nolint:errorlint // The model does not wrap errors.
			return false, err
		}
		if renamed := call.fileSystem.lookUp(strings.TrimSuffix(call.path, ".tmp") + ".exr"); renamed != nil {
			call.result = renamed.entry
		}
		return true, replacement
	}
}

func loseCreatedFile(call *modelCall) {
	delete(call.fileSystem.lookUp(path.Dir(call.path)).children, path.Base(call.path))
}

func keepOldName(call *modelCall) {
	call.fileSystem.lookUp(path.Dir(call.path)).children[path.Base(call.path)] = call.fileSystem.lookUp(call.newPath)
}

func getPlantedFaults() []plantedFault {
	const frames = workloadFrames
	return []plantedFault{
		{"lost create", "create", operationCreate, modifyAnswer(loseCreatedFile), "final name listed=false"},
		{"lost create in one directory", workloadCreateOneDirectory, operationCreate, modifyAnswer(loseCreatedFile), "final name listed=false"},
		{"lost mkdir", "mkdir", operationMkdir, modifyAnswer(loseCreatedFile), ""},
		{"lost size", frames, operationSetSize, modifyAnswer(func(c *modelCall) { c.fileSystem.lookUp(c.path).size = 0 }), "size"},
		{"lost rename", frames, operationRename, skipEffect, `between "final" and "final"`},
		{"lost rename of a prefilled file", "rename", operationRename, skipEffect, ""},
		{"rename keeps the old name", frames, operationRename, modifyAnswer(keepOldName), "impossible"},
		{"lost unlink", frames, operationUnlink, skipEffect, ""},
		{"lost unlink of a prefilled file", workloadUnlink, operationUnlink, skipEffect, `between "unlinked" and "unlinked"`},
		{"lost rmdir", frames, operationRmdir, skipEffect, "expected 0"},
		{"duplicate inode number", frames, operationCreate, modifyAnswer(func(c *modelCall) { c.fileSystem.nextInode-- }), "inode number"},
		{"create applied twice", frames, operationCreate, replaceError(nil, syscall.EEXIST, ""), "file exists"},
		{"create applied despite ErrUnavailable", "create", operationCreate, replaceError(nil, client.ErrUnavailable, ""), `between "absent" and "absent"`},
		{"stat misses a file", "stat", operationStat, replaceError(nil, syscall.ENOENT, ""), "does not exist"},
		{"stat shows a name that never existed", frames, operationStat, replaceError(syscall.ENOENT, nil, ".exr"), "never created"},
		{"stat shows a renamed name", frames, operationStat, replaceError(syscall.ENOENT, nil, ".tmp"), "the name exists"},
		{"stat gives another errno", frames, operationStat, replaceError(syscall.ENOENT, syscall.ENOTDIR, ""), "not a directory"},
		{"stat has another inode", frames, operationStat, modifyAnswer(func(c *modelCall) { c.result.inode++ }), "an earlier answer"},
		{"stat has another size", frames, operationStat, modifyAnswer(func(c *modelCall) { c.result.size++ }), "size is"},
		{"stat has another mode", frames, operationStat, modifyAnswer(func(c *modelCall) { c.result.mode++ }), "mode is"},
		{"stat has no link", frames, operationStat, modifyAnswer(func(c *modelCall) { c.result.linkCount = 0 }), "link count"},
		{"listing omits an entry", frames, operationList, modifyAnswer(func(c *modelCall) {
			c.entries = slices.Delete(c.entries, findOldestEntry(c), findOldestEntry(c)+1)
		}), "final name listed=false"},
		{"listing ends early", "list", operationList, modifyAnswer(func(c *modelCall) { c.entries = c.entries[:10] }), "final name listed=false"},
		{"listing repeats an entry", frames, operationList, modifyAnswer(func(c *modelCall) { c.entries = slices.Insert(c.entries, 1, c.entries[0]) }), "repeated"},
		{"listing has a foreign entry", frames, operationList, modifyAnswer(func(c *modelCall) { c.entries[0].name = "0" }), "never created"},
		{"listing has another size", frames, operationList, modifyAnswer(func(c *modelCall) { c.entries[3].size++ }), "size is"},
		{"listing has no attributes", frames, operationList, modifyAnswer(func(c *modelCall) { c.entries[3].hasAttributes = false }), "attributes are missing"},
	}
}

// Each fault corrupts one call of the run.
func TestEachPlantedFaultIsAWrongAnswer(t *testing.T) {
	for _, fault := range getPlantedFaults() {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				model := newModelCluster()
				isCorrupted := false
				model.intercept = func(call *modelCall) (err error) {
					if isCorrupted || call.operation != fault.operation {
						return call.apply()
					}
					isCorrupted, err = fault.corrupt(call)
					return err
				}
				config := newTestConfig(fault.workload, 1000, time.Second)
				if fault.operation == operationRmdir {
					config.ClientCount, config.Duration = 2, 3*time.Second
				}
				report := model.run(t, config)
				require.True(t, isCorrupted)
				require.NotEmpty(t, report.WrongAnswerExamples)
				require.Contains(t, report.WrongAnswerExamples[0], fault.expected)
				require.Error(t, report.GetFailure())
			})
		})
	}
}

// newTestDirectory returns a created directory of a generator that has no load.
func newTestDirectory(t *testing.T, model *modelCluster) (*task, *directory) {
	config := newTestConfig(workloadFrames, 1, time.Second)
	require.NoError(t, config.normalize())
	for index := range config.FileSystemCount {
		require.NoError(t, model.CreateFileSystem(t.Context(), config.getFileSystemName(index), client.FileSystemOptions{}))
	}
	g := newGenerator(generatorPlan{Settings: config.Settings, Clients: config.getShardClients()}, model)
	require.NoError(t, g.setUp(t.Context()))
	model.isLoadRunning = true
	return g.newTask(t.Context()), g.fileSystems[0].slots[0].current
}

func TestDirectoryRename(t *testing.T) {
	for name, test := range map[string]struct {
		rename                       func(*modelCall) (bool, error)
		errorCount, wrongAnswerCount uint64
	}{
		"correct":              {rename: modifyAnswer(func(*modelCall) {})},
		"stale old path":       {rename: modifyAnswer(keepOldName), wrongAnswerCount: 1},
		"unknown, applied":     {rename: replaceError(nil, client.ErrUnknownOutcome, ""), errorCount: 1},
		"unknown, not applied": {rename: func(*modelCall) (bool, error) { return true, client.ErrUnknownOutcome }, errorCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				model := newModelCluster()
				writer, d := newTestDirectory(t, model)
				d.needsRename = true
				model.intercept = func(call *modelCall) (err error) {
					if call.operation != operationRenameDirectory {
						return call.apply()
					}
					// This unlink finds the rename in progress.
					writer.running.Go(writer.newTask(t.Context()).unlinkOldestFile)
					_, err = test.rename(call)
					return err
				}
				for frame := range d.frameCount {
					d.claimedCount.Add(1)
					require.True(t, writer.writeFrame(d, frame, 0))
					writer.oldestFiles.push(writer.random, fileReference{directory: d.index, frame: uint32(frame)})
					writer.releaseDirectory(d, false)
				}
				writer.running.Wait()
				require.NoError(t, writer.verifyDirectory(int(d.index)))
				require.Equal(t, test.errorCount, writer.recorder.problems.ErrorCount)
				require.Equal(t, test.wrongAnswerCount, writer.recorder.problems.WrongAnswerCount, writer.recorder.problems.WrongAnswers)
				require.EqualValues(t, 1-test.errorCount, d.unlinkedCount)
			})
		})
	}
}

func TestChecksDuringARename(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, d := newTestDirectory(t, newModelCluster())
		frame := 0
		for !d.usesTemporaryName(frame) {
			frame++
		}
		d.claimedCount.Store(int64(frame + 1))
		getEntry := func(kind nameKind) entry {
			return entry{name: path.Base(d.formatPath(frame, kind)), inode: 9, size: d.getFinalSize(frame), mode: d.getEntryMode(), linkCount: 1, hasAttributes: true}
		}
		final, temporary := getEntry(nameFinal), getEntry(nameTemporary)
		state := d.frames.getElement(frame)
		beginRename := func() { state.replace(state.load(), frameBounds{lower: stageSized, upper: stageFinal}) }
		checkPage := func(hasMore bool, entries ...entry) error {
			var check listingCheck
			check.begin(d)
			require.NoError(t, check.addPage(entries, hasMore))
			return check.finish()
		}

		beginRename()
		require.Error(t, checkPage(false), "neither name")
		require.Error(t, checkPage(false, final, temporary), "both names")
		require.NoError(t, checkPage(false, temporary))
		require.NoError(t, checkPage(false, final))
		require.Error(t, checkPage(false, temporary), "the old name after a read has shown the new one")

		beginRename()
		require.NoError(t, d.checkAbsence(frame, nameTemporary, state.load().lower))
		require.Error(t, d.checkAbsence(frame, nameFinal, state.load().lower), "no name after a read has shown the rename")

		// A page with a successor must hold exactly the names up to its last.
		for other := frame + 1; other < 24; other++ {
			d.claimedCount.Store(int64(other + 1))
			d.frames.getElement(other).setUpper(stageFinal)
			last := final
			last.name, last.inode, last.size = path.Base(d.formatPath(other, nameFinal)), uint64(100+other), d.getFinalSize(other)
			require.Equal(t, last.name < final.name, checkPage(true, last) == nil)
			d.frames.getElement(other).packed.Store(0)
		}
	})
}
