package history_test

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/history"
)

const rootInode = 10

func locate(path string) history.Location { return history.Location{Path: "/s/" + path} }

func newOperation(callOrder, returnOrder int64, kind history.Kind, path string, output history.Output) *history.Operation {
	return &history.Operation{CallOrder: callOrder, ReturnOrder: returnOrder, Input: history.Input{Kind: kind, Location: locate(path)}, Output: output}
}

func newRename(callOrder, returnOrder int64, source, destination string) *history.Operation {
	operation := newOperation(callOrder, returnOrder, history.KindRename, source, newSuccess(0))
	operation.Input.Destination = locate(destination)
	return operation
}

func newSuccess(inode uint64) history.Output {
	return history.Output{Outcome: history.OutcomeDone, Inode: inode}
}

func fail(errno syscall.Errno) history.Output {
	return history.Output{Outcome: history.OutcomeDone, Errno: errno}
}

func list(entries ...history.Entry) history.Output {
	return history.Output{Outcome: history.OutcomeDone, Entries: entries}
}

func newSnapshot(callOrder, returnOrder int64, entries ...history.Entry) *history.Operation {
	read := history.SnapshotRead{Input: history.Input{Kind: history.KindList, Location: locate("")}, Output: list(entries...)}
	return newOperation(callOrder, returnOrder, history.KindSnapshot, "", history.Output{Outcome: history.OutcomeDone, Reads: []history.SnapshotRead{read}})
}

func newHistory(operations ...*history.Operation) *history.History {
	subtree := &history.Subtree{Name: "s", Inode: rootInode, HasFinalState: true, Operations: operations}
	return &history.History{Version: history.FormatVersion, Subtrees: []*history.Subtree{subtree}}
}

func getViolatedProperties(recorded *history.History) (properties []history.Property) {
	for _, violation := range history.Check(recorded).Violations {
		properties = append(properties, violation.Property)
	}
	return properties
}

func TestCheck(t *testing.T) {
	const create, mkdir, lookup = history.KindCreate, history.KindMkdir, history.KindLookup
	type operations = []*history.Operation
	unknown, unavailable := history.Output{Outcome: history.OutcomeUnknown}, history.Output{Outcome: history.OutcomeUnavailable}
	file := history.Entry{Name: "f", Inode: 11, Type: syscall.S_IFREG}
	createFile := newOperation(1, 2, create, "f", newSuccess(11))
	createWithMode, withoutPermissions := newOperation(1, 2, create, "f", newSuccess(11)), newSuccess(11)
	createWithMode.Input.Number, withoutPermissions.Attributes = 0o644, history.Attributes{Mode: syscall.S_IFREG, LinkCount: 1}
	listWithMode := func(mode uint32) history.Output {
		return list(history.Entry{Name: "f", Inode: 11, Type: syscall.S_IFREG, Attributes: history.Attributes{Mode: syscall.S_IFREG | mode, LinkCount: 1}})
	}
	chains := operations{
		newOperation(1, 2, mkdir, "a", newSuccess(11)), newOperation(3, 4, mkdir, "b", newSuccess(12)),
		newOperation(5, 6, mkdir, "a/a", newSuccess(13)), newOperation(7, 8, mkdir, "b/b", newSuccess(14)),
	}
	for _, test := range []struct {
		name       string
		operations operations
		expected   history.Property
	}{
		{"concurrent read misses a create", operations{createFile, newOperation(0, 3, lookup, "f", fail(syscall.ENOENT))}, ""},
		{"stale read", operations{createFile, newOperation(3, 4, lookup, "f", fail(syscall.ENOENT))}, history.PropertyLinearizable},
		{"create applied twice", operations{newOperation(1, 2, create, "f", fail(syscall.EEXIST))}, history.PropertyLinearizable},
		{"unknown create applies late", operations{
			newOperation(1, 2, create, "f", unknown), newOperation(3, 4, lookup, "f", fail(syscall.ENOENT)), newOperation(5, 6, lookup, "f", newSuccess(11)),
		}, ""},
		{"unknown create changes its number", operations{
			newOperation(1, 2, create, "f", unknown), newOperation(3, 4, lookup, "f", newSuccess(12)), newOperation(5, 6, lookup, "f", newSuccess(11)),
		}, history.PropertyLinearizable},
		{"unknown chmod looks up its name late", operations{
			newOperation(0, 0, history.KindChmod, "f", unknown), createWithMode, newOperation(3, 4, history.KindStat, "f", withoutPermissions),
		}, ""},
		{"mode changes without a chmod", operations{createWithMode, newOperation(3, 4, history.KindStat, "f", withoutPermissions)}, history.PropertyLinearizable},
		{"unavailable create applies", operations{
			newOperation(1, 2, create, "f", unavailable), newOperation(3, 4, lookup, "f", newSuccess(11)),
		}, history.PropertyLinearizable},
		{"number issued twice", operations{createFile, newOperation(3, 4, create, "g", newSuccess(11))}, history.PropertyUniqueInodes},
		{"directory cycle", slices.Concat(chains, operations{newRename(9, 11, "a", "b/b/c"), newRename(10, 12, "b", "a/a/c")}), history.PropertyLinearizable},
		{"path resolved at two instants", slices.Concat(chains, operations{
			newOperation(9, 20, lookup, "a/f", newSuccess(15)), newRename(10, 11, "a", "c"), newOperation(12, 13, create, "c/f", newSuccess(15)),
		}), ""},
		{"stale path cache", slices.Concat(chains, operations{newRename(10, 11, "a", "c"), newOperation(12, 13, create, "a/f", newSuccess(15))}), history.PropertyLinearizable},
		{"listing omits an entry", operations{createFile, newOperation(3, 4, history.KindList, "", list())}, history.PropertyLinearizable},
		{"listing repeats an entry", operations{createFile, newOperation(3, 4, history.KindList, "", list(file, file))}, history.PropertyListingOrder},
		{"listing has current attributes", operations{createWithMode, newOperation(3, 4, history.KindList, "", listWithMode(0o644))}, ""},
		{"listing has stale attributes", operations{
			createWithMode, newOperation(3, 4, history.KindChmod, "f", newSuccess(0)), newOperation(5, 6, history.KindList, "", listWithMode(0o644)),
		}, history.PropertyLinearizable},
		{"snapshot precedes a rename", operations{createFile, newRename(3, 6, "f", "g"), newSnapshot(4, 5, file)}, ""},
		{"snapshot has half of a rename", operations{createFile, newRename(3, 6, "f", "g"), newSnapshot(4, 5)}, history.PropertyLinearizable},
		{"snapshot lacks an acknowledged create", operations{createFile, newSnapshot(3, 4)}, history.PropertyLinearizable},
		{"read with an unknown outcome", operations{newOperation(1, 2, lookup, "f", unknown)}, history.PropertyValidResult},
		{"route version falls", operations{
			newOperation(1, 2, create, "f", history.Output{Outcome: history.OutcomeDone, RouteVersion: 2}), newOperation(3, 4, create, "g", newSuccess(12)),
		}, history.PropertyRouteVersion},
	} {
		t.Run(test.name, func(t *testing.T) {
			if properties := getViolatedProperties(newHistory(test.operations...)); test.expected == "" {
				require.Empty(t, properties)
			} else {
				require.Equal(t, []history.Property{test.expected}, properties)
			}
		})
	}
}

func TestCheckRequiresFinalState(t *testing.T) {
	recorded := newHistory()
	recorded.Subtrees[0].HasFinalState = false
	require.Equal(t, []history.Property{history.PropertyFinalState}, getViolatedProperties(recorded))
}

func TestEncodingRoundTrips(t *testing.T) {
	expected := newHistory(newRename(1, 2, "a", "b"), newOperation(3, 4, history.KindLookup, "a", fail(syscall.ENOENT)))
	var buffer bytes.Buffer
	require.NoError(t, expected.Write(&buffer))
	actual, err := history.Read(&buffer)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestOnlySystemCallMayMissReplacedLinkSource(t *testing.T) {
	for _, test := range []struct {
		linkCallOrder           int64
		hasSystemCalls, isValid bool
	}{{5, true, true}, {5, false, false}, {8, true, false}} {
		link := newOperation(test.linkCallOrder, 9, history.KindLink, "f", fail(syscall.ENOENT))
		link.Input.Destination = locate("a")
		recorded := newHistory(newOperation(1, 2, history.KindCreate, "f", newSuccess(11)), newOperation(3, 4, history.KindCreate, "g", newSuccess(12)), newRename(6, 7, "g", "f"), link)
		recorded.HasSystemCalls = test.hasSystemCalls
		require.Equal(t, test.isValid, len(getViolatedProperties(recorded)) == 0, "%+v", test)
	}
}

func TestSystemCallMayReportOnlyTheDeletedInodeThatItFound(t *testing.T) {
	for inode, isValid := range map[uint64]bool{11: true, 99: false} {
		stat := newOperation(3, 6, history.KindStat, "f", newSuccess(inode))
		stat.Output.Attributes.Mode = syscall.S_IFREG
		recorded := newHistory(newOperation(1, 2, history.KindCreate, "f", newSuccess(11)), newOperation(4, 5, history.KindUnlink, "f", newSuccess(0)), stat)
		recorded.HasSystemCalls = true
		require.Equal(t, isValid, len(getViolatedProperties(recorded)) == 0, "inode %d", inode)
	}
}

func TestSystemCallMayNotRefuseRenameFromTwoInstants(t *testing.T) {
	for errno, isValid := range map[syscall.Errno]bool{syscall.ENOENT: true, syscall.EISDIR: false} {
		unlink, mkdir := newOperation(4, 5, history.KindUnlink, "f", newSuccess(0)), newOperation(6, 7, history.KindMkdir, "a", newSuccess(12))
		rename := newRename(3, 8, "f", "a")
		rename.Target, rename.Output = 1, fail(errno)
		recorded := newHistory(newOperation(1, 2, history.KindCreate, "f", newSuccess(11)), unlink, mkdir, rename)
		recorded.HasSystemCalls = true
		require.Equal(t, isValid, len(getViolatedProperties(recorded)) == 0, errno)
	}
}

func TestSystemCallMayNotReportTheTypeOfAnAncestorTarget(t *testing.T) {
	for errno, isValid := range map[syscall.Errno]bool{syscall.ENOTEMPTY: true, syscall.EISDIR: false} {
		rename := newRename(5, 6, "a/f", "a")
		rename.Output = fail(errno)
		recorded := newHistory(newOperation(1, 2, history.KindMkdir, "a", newSuccess(11)), newOperation(3, 4, history.KindCreate, "a/f", newSuccess(12)), rename)
		recorded.HasSystemCalls = true
		require.Equal(t, isValid, len(getViolatedProperties(recorded)) == 0, errno)
	}
}

func TestUnknownChmodDoesNotResolveItsParentLate(t *testing.T) {
	created, changed := newOperation(5, 6, history.KindCreate, "a/f", newSuccess(12)), newSuccess(12)
	created.Input.Number, changed.Attributes = 0o644, history.Attributes{Mode: syscall.S_IFREG, LinkCount: 1}
	require.Equal(t, []history.Property{history.PropertyLinearizable}, getViolatedProperties(newHistory(
		newOperation(1, 2, history.KindChmod, "a/f", history.Output{Outcome: history.OutcomeUnknown}),
		newOperation(3, 4, history.KindMkdir, "a", newSuccess(11)), created, newOperation(7, 8, history.KindStat, "a/f", changed),
	)))
}

func TestUnknownCreateMayHaveItsPathCheckedLate(t *testing.T) {
	require.Empty(t, getViolatedProperties(newHistory(
		newOperation(1, 2, history.KindMkdir, "a", newSuccess(11)), newRename(3, 4, "a", "b"),
		newOperation(5, 6, history.KindCreate, "a/f", history.Output{Outcome: history.OutcomeUnknown}),
		newRename(7, 8, "b", "a"), newOperation(9, 10, history.KindLookup, "a/f", newSuccess(12)),
	)))
}

// FuzzRead checks that any saved history is refused or can be checked.
func FuzzRead(f *testing.F) {
	var buffer bytes.Buffer
	require.NoError(f, newHistory(newOperation(1, 2, history.KindCreate, "f", newSuccess(11)), newRename(3, 6, "f", "g"), newSnapshot(4, 5)).Write(&buffer))
	f.Add(buffer.Bytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if recorded, err := history.Read(bytes.NewReader(encoded)); err == nil {
			require.Equal(t, len(recorded.Subtrees), history.Check(recorded).SubtreeCount)
		}
	})
}

func TestLinkOfDeletedSourceReportsOnlyTrueCauses(t *testing.T) {
	for _, test := range []struct {
		create, remove history.Kind
		laterName      string
		errno          syscall.Errno
		isValid        bool
	}{
		{history.KindCreate, history.KindUnlink, "a", syscall.EEXIST, true},
		{history.KindCreate, history.KindUnlink, "g", syscall.EEXIST, false},
		{history.KindMkdir, history.KindRmdir, "g", syscall.EPERM, true},
		{history.KindCreate, history.KindUnlink, "g", syscall.EPERM, false},
	} {
		link := newOperation(3, 8, history.KindLink, "f", fail(test.errno))
		link.Input.Destination = locate("a")
		recorded := newHistory(newOperation(1, 2, test.create, "f", newSuccess(11)), link,
			newOperation(4, 5, test.remove, "f", newSuccess(0)), newOperation(6, 7, history.KindCreate, test.laterName, newSuccess(12)))
		recorded.HasSystemCalls = true
		require.Equal(t, test.isValid, len(getViolatedProperties(recorded)) == 0, "%+v", test)
	}
}
