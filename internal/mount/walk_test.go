package mount

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// listSteps returns the lookups of paths below the root. Equal paths get equal nodes.
func listSteps(paths ...string) (steps []walkStep) {
	nodeIDs := map[string]uint64{"": inode.Root}
	for _, path := range paths {
		parent, name, _ := strings.Cut(path, ":")
		child := strings.TrimPrefix(parent+"/"+name, "/")
		if nodeIDs[child] == 0 {
			nodeIDs[child] = uint64(len(nodeIDs)) + inode.Root
		}
		steps = append(steps, walkStep{parent: nodeIDs[parent], parentID: nodeIDs[parent], name: name, nodeID: nodeIDs[child], mode: unix.S_IFDIR})
	}
	return steps
}

func newRenameCall(source, target string) *renameCall {
	return &renameCall{source: parseWalkPath(0, unix.AT_FDCWD, source), target: parseWalkPath(0, unix.AT_FDCWD, target)}
}

func TestOnlyTheLastLookupOfARenameMatches(t *testing.T) {
	for _, test := range []struct{ source, target, lookups string }{
		{"/m/a/x", "/m/b/y", ":a :b a:x b:y"},
		{"/m/a/x", "/m/b/x/", ":a :b a:x b:x"},
		{"/m/r/a/b/a", "/m/r/c/b", ":r r:a r/a:b :r r:c r/a/b:a r/c:b"},
		{"/m/r/a/g", "/m/r/g/./g", ":r r:a :r r:g r/a:g r/g:g"},
		{"/m/r/a", "/m/r/a/b/b", ":r :r r:a r/a:b r:a r/a/b:b"},
		{"/m/a/t/s", "/m/t", ":a a:t a/t:s :t"},
		{"/m/a/x", "/m/a/../b/x", ":a :a :b a:x b:x"},
	} {
		rename := newRenameCall(test.source, test.target)
		// The first call fails in the kernel, so its lookups precede those of the second.
		lookups := strings.Fields(test.lookups)
		steps := listSteps(append(lookups, lookups...)...)
		for index := 1; index < len(steps); index++ {
			isLast := index%len(lookups) == len(lookups)-1
			isMatch, mayBeFirst := rename.matchLookups(steps[:index], steps[index-1], steps[index])
			require.Equal(t, isLast, isMatch && !mayBeFirst, "lookup %d of %+v", index, test)
		}
	}
}

func TestLookupOfTheParentIsNotThatOfTheSource(t *testing.T) {
	steps := listSteps(":a", ":a", "a:a")
	for _, path := range []string{"/m/a/a", "a/a"} {
		isMatch, _ := newRenameCall(path, path).matchLookups(steps[:2], steps[1], steps[2])
		require.False(t, isMatch, path)
	}
}

func TestRenameMatchesAfterADirectoryOfItsPathHasMoved(t *testing.T) {
	steps := listSteps(":old", "old:d", ":new", "new:d", ":new", "new/d:x", "new:x")
	steps[1].nodeID = steps[3].nodeID
	isMatch, _ := newRenameCall("/m/new/d/x", "/m/new/x").matchLookups(steps[:6], steps[5], steps[6])
	require.True(t, isMatch)
}

func TestTargetThatBeginsTheSourceMayBeTheFirstLookup(t *testing.T) {
	rename, steps := newRenameCall("/m/a/b/f", "/m/a"), listSteps(":a", "a:b", "a/b:f", ":a")
	isMatch, mayBeFirst := rename.matchLookups(steps[:3], steps[2], steps[3])
	require.True(t, isMatch && mayBeFirst)
	require.Equal(t, []string{"a", "b", "f"}, rename.listNamesFromTarget())
	require.Nil(t, newRenameCall("/m/c/b/f", "/m/a").listNamesFromTarget())
}
