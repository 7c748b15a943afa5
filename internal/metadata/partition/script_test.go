package partition

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

var dispositionNames = map[Disposition]string{
	Done: "done", Redirect: "redirect", Locked: "locked", Outdated: "outdated", NeedsTransaction: "needs transaction", NotOpen: "not open",
	SessionExpired: "session expired", SequenceFinished: "sequence finished",
}

// TestScripts runs the files of testdata with the commands of cluster versions 2 and 3; -rewrite updates their results. The
// partition starts at log index 1 in term 2, with the root directory and the numbers below 5. The directives are:
//
//	apply  applies its lines as one log entry, prints each outcome, and replaces the partition with its checkpoint
//	read   prints the result of each line: lookup NAME, list, attributes [inode=N]
//	state  prints the root directory, the transactions and the sessions
//
// The commands, whose names are in the root directory unless inode=N is given, are:
//
//	create NAME, unlink NAME, cancel, touch, each with sequence=N and optionally lowest=N and force=1
//	prepare STEP... id=N, resolve id=N [intent=INDEX], decide STEP... id=N term=N sequence=N [batched=N], forget id=N term=N
//	assign version=N limit=N, age
//
// A STEP is absent:NAME, set:NAME, link or allocate. The first checks a name, the second points it at inode 5000, and the third
// adds a link to the root directory.
func TestScripts(t *testing.T) {
	for _, version := range []schema.Version{schema.Version2, schema.Version3, schema.Version4} {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) {
			datadriven.Walk(t, "testdata", func(t *testing.T, file string) {
				if strings.HasSuffix(file, ".txt") {
					s := &script{fixture: newFixture(t, 5, 0), version: version, observedIndexes: map[uint64]uint64{}}
					datadriven.RunTest(t, file, s.runDirective)
				}
			})
		})
	}
}

type script struct {
	*fixture
	version schema.Version
	// observedIndexes has the log index before the first attempt of each sequence.
	observedIndexes map[uint64]uint64
}

// scriptLine is a line without its options, and the values of those.
type scriptLine struct {
	words   []string
	options map[string]uint64
}

func (s *script) parseLine(text string) (line scriptLine) {
	line.options = map[string]uint64{"inode": inode.Root}
	for word := range strings.FieldsSeq(text) {
		if name, value, isOption := strings.Cut(word, "="); isOption {
			number, err := strconv.ParseUint(value, 10, 64)
			require.NoError(s.t, err)
			line.options[name] = number
		} else {
			line.words = append(line.words, word)
		}
	}
	return line
}

func (l scriptLine) getName() string { return strings.Join(l.words[1:], "") }

func (s *script) runDirective(_ *testing.T, data *datadriven.TestData) string {
	var output strings.Builder
	switch lines := strings.Split(data.Input, "\n"); data.Cmd {
	case "state":
		s.printState(&output)
	case "read":
		for _, text := range lines {
			fmt.Fprintf(&output, "%s: %s\n", text, s.executeRead(s.parseLine(text)))
		}
	default:
		s.applyEntry(&output, lines)
	}
	return output.String()
}

func (s *script) applyEntry(output *strings.Builder, lines []string) {
	var commands [][]byte
	for _, text := range lines {
		command := s.buildCommand(s.parseLine(text))
		SetVersion(command, s.version)
		encoded, err := command.MarshalVT()
		require.NoError(s.t, err)
		commands = append(commands, encoded)
	}
	s.entry.Index++
	for outcome, err := range new(EntryApplier).Apply(s.partition, s.entry, commands) {
		require.NoError(s.t, err)
		fmt.Fprintf(output, "%s: %s", lines[0], describeResult(outcome.Disposition, outcome.Result.Errno, outcome.Result.Inode))
		if outcome.IntentIndex != 0 {
			fmt.Fprint(output, ", intent ", outcome.IntentIndex)
		}
		if outcome.IsCommitted {
			output.WriteString(", committed")
		}
		output.WriteString("\n")
		lines = lines[1:]
	}
	restored := s.copyPartition()
	s.partition.Free()
	s.partition = restored
}

func describeResult(disposition Disposition, errno syscall.Errno, number uint64) string {
	switch {
	case disposition != Done:
		return dispositionNames[disposition]
	case errno == 0 && number != 0:
		return fmt.Sprint("inode ", number)
	}
	return cmp.Or(unix.ErrnoName(errno), "done")
}

func (s *script) buildSession(sequence, lowestUnfinished uint64) *pb.Session {
	s.observedIndexes[sequence] = cmp.Or(s.observedIndexes[sequence], s.entry.Index)
	return &pb.Session{ClientId: 7, Sequence: sequence, LowestUnfinishedSequence: lowestUnfinished, ObservedIndex: s.observedIndexes[sequence]}
}

func (s *script) buildCommand(line scriptLine) *pb.PartitionCommand {
	options := line.options
	id := &pb.TransactionID{Coordinator: 9, Term: options["term"], Counter: options["id"]}
	switch line.words[0] {
	case "assign":
		return &pb.PartitionCommand{Assignment: &pb.PartitionAssignment{Version: options["version"], Start: inode.Root, AllocationLimit: options["limit"]}}
	case "age":
		return &pb.PartitionCommand{AgeSessions: true}
	case "prepare":
		return &pb.PartitionCommand{Prepare: &pb.Prepare{Id: id, Steps: buildSteps(line.words[1:])}}
	case "resolve":
		return &pb.PartitionCommand{Resolve: &pb.Resolve{Id: id, CommittedIntentIndex: options["intent"]}}
	case "forget":
		return &pb.PartitionCommand{Forget: []*pb.TransactionID{id}}
	case "decide":
		decision := &pb.Decision{Id: id, Steps: buildSteps(line.words[1:]), Participants: []*pb.Participant{{PartitionId: 9, IntentIndex: 4}}}
		if sequence := options["batched"]; sequence != 0 {
			decision.BatchedResults = []*pb.BatchedResult{{Session: s.buildSession(sequence, 0), Result: &pb.Result{Errno: uint32(syscall.EROFS)}}}
		}
		return &pb.PartitionCommand{Session: s.buildSession(options["sequence"], 0), Decision: decision}
	}
	kind := pb.MutationKind(pb.MutationKind_value["MUTATION_KIND_"+strings.ToUpper(line.words[0])])
	return &pb.PartitionCommand{
		Session: s.buildSession(options["sequence"], options["lowest"]), ExceedSizeLimit: options["force"] != 0,
		Mutation: &pb.Mutation{
			Kind: cmp.Or(kind, pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES), Inode: options["inode"], Name: []byte(line.getName()), Mode: syscall.S_IFREG,
		},
	}
}

func buildSteps(words []string) (steps []*pb.Step) {
	for _, word := range words {
		kind, name, _ := strings.Cut(word, ":")
		steps = append(steps, map[string]*pb.Step{
			"absent":   {Kind: pb.StepKind_STEP_KIND_CHECK_DENTRY, Inode: inode.Root, Name: []byte(name)},
			"set":      {Kind: pb.StepKind_STEP_KIND_SET_DENTRY, Inode: inode.Root, Name: []byte(name), Child: 5000, Type: uint32(inode.TypeFile)},
			"link":     {Kind: pb.StepKind_STEP_KIND_TOUCH_DIRECTORY, Inode: inode.Root, LinkDelta: 1},
			"allocate": {Kind: pb.StepKind_STEP_KIND_CREATE_INODE},
		}[kind])
	}
	return steps
}

func (s *script) executeRead(line scriptLine) string {
	kinds := map[string]pb.ReadKind{"lookup": pb.ReadKind_READ_KIND_LOOKUP, "list": pb.ReadKind_READ_KIND_LIST, "attributes": pb.ReadKind_READ_KIND_GET_ATTRIBUTES}
	response, disposition := s.read(kinds[line.words[0]], line.options["inode"], line.getName())
	return describeResult(disposition, syscall.Errno(response.Errno), response.Inode)
}

func (s *script) printState(output *strings.Builder) {
	p := s.partition
	root, _ := p.tables.GetInode(inode.Root)
	fmt.Fprintf(output, "root: %d links", root.LinkCount)
	for dentry := range p.tables.Dentries() {
		fmt.Fprintf(output, ", %s = %d", dentry.Name, dentry.Target.Number)
	}
	fmt.Fprintf(output, "\n%d intents, %d decisions, %d sessions, %d stored results\n", len(p.intents), len(p.decisions), len(p.sessions.records), p.StoredResultCount())
}
