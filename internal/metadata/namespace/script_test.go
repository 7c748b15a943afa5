package namespace_test

import (
	"cmp"
	"fmt"
	"path"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// TestScripts runs the files of testdata; -rewrite updates their results. The directives are:
//
//	run     executes its lines, and prints the result of each
//	plan    is run, and also prints the steps of each mutation
//	tables  prints every dentry with its inode
//	usage   settles the reports of usage, and prints their senders and the root's total
//
// run and plan take the caller as uid=N and gid=N. The default is root. A line is one of these, with absolute paths:
//
//	create PATH MODE, mkdir PATH MODE, unlink PATH, rmdir PATH, link PATH PATH, rename PATH PATH [noreplace|exchange]
//	chmod PATH MODE, chown PATH UID, chgrp PATH GID, truncate PATH SIZE, lookup PATH, list PATH
//
// Only lookup checks the search permission of the ancestors. For the others, the server's check of the path does that.
func TestScripts(t *testing.T) {
	for _, version := range []schema.Version{schema.Version3, schema.Version4} {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) { runScripts(t, version) })
	}
}

func runScripts(t *testing.T, version schema.Version) {
	datadriven.Walk(t, "testdata", func(t *testing.T, file string) {
		state := partition.New()
		defer state.Free()
		command := &pb.PartitionCommand{Assignment: &pb.PartitionAssignment{Version: 1, Start: inode.Root, AllocationLimit: inode.MaxNumber}}
		partition.SetVersion(command, version)
		encoded, err := command.MarshalVT()
		require.NoError(t, err)
		_, err = new(partition.Applier).Apply(state, partition.Entry{Index: 1, Term: 1}, encoded)
		require.NoError(t, err)
		s := &script{t: t, version: version, view: state.NewView(), lastNumber: inode.Root}
		datadriven.RunTest(t, file, s.runDirective)
	})
}

type script struct {
	t          *testing.T
	version    schema.Version
	view       partition.View
	lastNumber uint64
	caller     *pb.Credentials
	output     strings.Builder
}

func (s *script) runDirective(t *testing.T, data *datadriven.TestData) string {
	s.output.Reset()
	if data.Cmd == "tables" {
		s.printDirectory("/", inode.Root)
		return s.output.String()
	}
	if data.Cmd == "usage" {
		return s.settleUsage()
	}
	var uid, gid int
	if data.HasArg("uid") {
		data.ScanArgs(t, "uid", &uid)
		data.ScanArgs(t, "gid", &gid)
	}
	s.caller = &pb.Credentials{Uid: uint32(uid), Gid: uint32(gid)}
	for line := range strings.SplitSeq(data.Input, "\n") {
		fmt.Fprintf(&s.output, "%s: ", line)
		if words := strings.Fields(line); words[0] == "lookup" || words[0] == "list" {
			s.executeRead(words)
		} else {
			s.executeMutation(s.buildMutation(words), data.Cmd == "plan")
		}
	}
	require.NoError(t, s.view.GetTables().VerifyAccounting())
	return s.output.String()
}

func (s *script) settleUsage() string {
	tables, owned := s.view.GetTables(), namespace.Range{Start: inode.Root, Limit: inode.MaxNumber}
	changes := tables.ListUsageWork(owned, 0, 100, false).LocalChanges
	tables.ApplyUsageSettlement(owned, &pb.UsageSettlement{LocalChanges: changes}, 0)
	var senders []uint64
	for _, change := range changes {
		senders = append(senders, change.Directory)
	}
	return fmt.Sprintf("reports of %v, total %+v", senders, tables.GetUsage(inode.Root))
}

func (s *script) parseNumber(text string, base int) uint32 {
	number, err := strconv.ParseUint(text, base, 32)
	require.NoError(s.t, err)
	return uint32(number)
}

func (s *script) resolvePath(absolute string) uint64 {
	if absolute == "/" {
		return inode.Root
	}
	return s.view.GetDentry(s.resolveEntry(absolute)).Number
}

func (s *script) resolveEntry(absolute string) (parent uint64, name []byte) {
	directory, base := path.Split(absolute)
	return s.resolvePath(path.Clean(directory)), []byte(base)
}

func (s *script) buildMutation(words []string) *pb.Mutation {
	newChange := func(field pb.AttributeField, change *pb.AttributeChange) *pb.Mutation {
		change.Fields = uint32(field)
		return &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES, Inode: s.resolvePath(words[1]), Change: change}
	}
	mutation := &pb.Mutation{Kind: pb.MutationKind(pb.MutationKind_value["MUTATION_KIND_"+strings.ToUpper(words[0])])}
	mutation.Inode, mutation.Name = s.resolveEntry(words[1])
	switch words[0] {
	case "create":
		mutation.Mode = syscall.S_IFREG | s.parseNumber(words[2], 8)
	case "mkdir":
		mutation.Kind, mutation.Mode = pb.MutationKind_MUTATION_KIND_CREATE, syscall.S_IFDIR|s.parseNumber(words[2], 8)
	case "link":
		mutation.TargetInode = s.resolvePath(words[1])
		mutation.Inode, mutation.Name = s.resolveEntry(words[2])
	case "rename":
		mutation.NewParent, mutation.NewName = s.resolveEntry(words[2])
		mutation.Flags = map[string]uint32{"noreplace": unix.RENAME_NOREPLACE, "exchange": unix.RENAME_EXCHANGE}[words[len(words)-1]]
	case "chmod":
		return newChange(pb.AttributeField_ATTRIBUTE_FIELD_MODE, &pb.AttributeChange{Mode: s.parseNumber(words[2], 8)})
	case "chown":
		return newChange(pb.AttributeField_ATTRIBUTE_FIELD_UID, &pb.AttributeChange{Uid: s.parseNumber(words[2], 10)})
	case "chgrp":
		return newChange(pb.AttributeField_ATTRIBUTE_FIELD_GID, &pb.AttributeChange{Gid: s.parseNumber(words[2], 10)})
	case "truncate":
		return newChange(pb.AttributeField_ATTRIBUTE_FIELD_SIZE, &pb.AttributeChange{Size: uint64(s.parseNumber(words[2], 10))})
	}
	return mutation
}

func describeErrno(errno syscall.Errno) string { return cmp.Or(unix.ErrnoName(errno), "ok") }

func (s *script) executeMutation(mutation *pb.Mutation, printsSteps bool) {
	var planner namespace.Planner
	operation := namespace.Operation{Mutation: mutation, Caller: s.caller, Rules: namespace.GetRules(mutation, s.caller), Version: pb.CommandVersion(s.version)}
	switch planner.Result.Errno = namespace.ValidateMutation(mutation); {
	case planner.Result.Errno != 0:
	case namespace.ChangesEntries(mutation.Kind):
		planner.PlanEntryChange(&s.view, operation)
	default:
		planner.PlanInodeChange(&s.view, operation)
	}
	if namespace.FindCreation(planner.Steps) != nil {
		s.lastNumber++
		planner.SetNewInode(s.lastNumber)
	}
	fmt.Fprintln(&s.output, describeErrno(planner.Result.Errno))
	for _, step := range planner.Steps {
		if s.view.GetTables().Apply(step, 0); printsSteps {
			fmt.Fprintf(&s.output, "  %s\n", describeStep(step))
		}
	}
}

func describeStep(step *pb.Step) string {
	text := fmt.Sprint(strings.ToLower(strings.TrimPrefix(step.Kind.String(), "STEP_KIND_")), " ", step.Inode)
	if step.Kind == pb.StepKind_STEP_KIND_SET_DENTRY {
		return fmt.Sprintf("%s/%s = %d", text, step.Name, step.Child)
	}
	if step.LinkDelta != 0 {
		text += fmt.Sprintf(" links%+d", step.LinkDelta)
	}
	if step.Child != 0 {
		text += fmt.Sprint(" parent=", step.Child)
	}
	return text
}

func (s *script) executeRead(words []string) {
	read, response := &pb.Read{Kind: pb.ReadKind_READ_KIND_LOOKUP, Inode: inode.Root, Path: []byte(words[1][1:])}, new(pb.Response)
	if words[0] == "list" {
		read = &pb.Read{Kind: pb.ReadKind_READ_KIND_LIST, Inode: s.resolvePath(words[1])}
	}
	require.Equal(s.t, partition.Done, s.view.Read(s.caller, read, response))
	s.output.WriteString(describeErrno(syscall.Errno(response.Errno)))
	if words[0] == "lookup" && response.Errno == 0 {
		fmt.Fprintf(&s.output, ", inode %d after %d names", response.Inode, response.ResolvedCount)
	}
	for rest := response.Value; words[0] == "list" && len(rest) > 0; {
		var entry inode.ListingEntry
		var err error
		rest, err = entry.Decode(rest)
		require.NoError(s.t, err)
		if fmt.Fprintf(&s.output, ", %s", entry.Name); len(entry.Attributes) == 0 {
			s.output.WriteString(" without attributes")
		}
	}
	s.output.WriteString("\n")
}

func (s *script) printDirectory(absolute string, number uint64) {
	attributes, _ := s.view.GetInode(number)
	fmt.Fprintf(&s.output, "%s inode=%d mode=%o owner=%d:%d links=%d", absolute, number, attributes.Mode&0o7777, attributes.UID, attributes.GID, attributes.LinkCount)
	if attributes.IsDirectory() {
		fmt.Fprintf(&s.output, " parent=%d\n", attributes.Parent)
	} else {
		fmt.Fprintf(&s.output, " size=%d\n", attributes.Size)
	}
	for dentry := range s.view.GetTables().Dentries() {
		if dentry.Parent == number {
			s.printDirectory(path.Join(absolute, string(dentry.Name)), dentry.Target.Number)
		}
	}
}
