package transaction

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// TestScripts runs the files of testdata; -rewrite updates their results. The root directory is in partition 1. The directives are:
//
//	setup    runs its lines in turn, and requires that they succeed
//	trace    starts its lines together, and prints every log entry, fetch, revocation and result
//	results  is trace, but prints only the results, in their order
//
// A line is one of these, with paths that are resolved when it starts:
//
//	mkdir PATH PARTITION, create PATH, unlink PATH, rmdir PATH, chmod PATH, rename PATH PATH, link PATH PATH
//	hold PATH PARTITION   registers the partition as a holder of the edge
//	lose PARTITION, elect PARTITION, recover PARTITION, sleep DURATION
//
// A mutation may end in term=N for the term of its path check, generation=N and sequence=N. One with repeat=N is run
// that often in turn, and prints nothing.
func TestScripts(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				s := &script{cluster: newCluster(ctx, t)}
				defer s.stop(cancel)
				datadriven.RunTest(t, file, s.runDirective)
			})
		})
	}
}

type script struct {
	*cluster
	lastSequence uint64
}

func (s *script) stop(cancel context.CancelFunc) {
	cancel()
	s.tasks.Wait()
	for _, r := range s.replicas[1:] {
		r.state.Free()
	}
}

func (s *script) runDirective(t *testing.T, data *datadriven.TestData) string {
	const resultPrefix = "=> "
	var calls sync.WaitGroup
	s.events = nil
	for line := range strings.SplitSeq(data.Input, "\n") {
		if call := s.startLine(line); call != nil && data.Cmd == "setup" {
			require.Equal(t, "done", call(), line)
			time.Sleep(10 * latency)
		} else if call != nil {
			calls.Go(func() {
				if result := call(); result != "" {
					s.recordEvent("%s%s: %s", resultPrefix, line, result)
				}
			})
		}
		time.Sleep(latency / 100) // No two lines then act at the same instant.
	}
	calls.Wait()
	time.Sleep(2 * ticketRetention)
	for _, r := range s.replicas[1:] {
		r.executor.queues.mutex.Lock()
		require.Empty(t, r.executor.queues.queues, "a claim of partition %d has outlived its operation", r.id)
		require.Empty(t, r.executor.queues.retained)
		r.executor.queues.mutex.Unlock()
	}
	require.Zero(t, s.countIntents())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Simultaneous events are ordered by their partition, and results by their text.
	getSortKey := func(recorded event) string {
		if strings.HasPrefix(recorded.text, resultPrefix) {
			return "result " + recorded.text
		}
		return recorded.text[:2]
	}
	slices.SortStableFunc(s.events, func(a, b event) int {
		return cmp.Or(a.time.Compare(b.time), strings.Compare(getSortKey(a), getSortKey(b)))
	})
	var output strings.Builder
	for _, recorded := range s.events {
		if data.Cmd == "trace" || strings.HasPrefix(recorded.text, resultPrefix) {
			fmt.Fprintln(&output, recorded.text)
		}
	}
	return output.String()
}

func (s *script) parseNumber(text string) uint64 {
	number, err := strconv.ParseUint(text, 10, 64)
	require.NoError(s.t, err)
	return number
}

// resolvePath returns the inode of a path, or zero.
func (s *script) resolvePath(absolute string) uint64 {
	if absolute == "/" {
		return inode.Root
	}
	parent, name := s.resolveEntry(absolute)
	return s.replicas[s.FindOwner(parent)].executor.findChild(parent, name)
}

func (s *script) resolveEntry(absolute string) (parent uint64, name []byte) {
	return s.resolvePath(path.Dir(absolute)), []byte(path.Base(absolute))
}

// startLine executes a line that changes the cluster, and for a mutation returns the call.
func (s *script) startLine(line string) (call func() string) {
	words := strings.Fields(line)
	switch words[0] {
	case "sleep":
		duration, err := time.ParseDuration(words[1])
		require.NoError(s.t, err)
		time.Sleep(duration)
	case "hold":
		parent, name := s.resolveEntry(words[1])
		outcome, _ := s.replicas[s.FindOwner(parent)].Commit(&pb.PartitionCommand{Kind: pb.CommandKind_COMMAND_KIND_REGISTER_EDGES, Registration: &pb.EdgeRegistration{
			Holder: s.parseNumber(words[2]), Edges: []*pb.Edge{{Parent: parent, Name: name, Child: s.resolvePath(words[1])}},
		}})
		require.Equal(s.t, pb.EdgeVerdict_EDGE_VERDICT_GRANTED, outcome.EdgeGrants[0].Verdict)
	case "lose":
		r := s.replicas[s.parseNumber(words[1])]
		r.update(func() { r.isLost = true })
	case "elect":
		r := s.replicas[s.parseNumber(words[1])]
		r.update(func() { r.entry.Term++ })
	case "recover":
		r := s.replicas[s.parseNumber(words[1])]
		r.update(func() { r.recoveryCount++ })
	default:
		return s.buildCall(words)
	}
	return nil
}

func (s *script) buildMutation(words []string) *pb.Mutation {
	mutation := &pb.Mutation{Kind: pb.MutationKind(pb.MutationKind_value["MUTATION_KIND_"+strings.ToUpper(words[0])]), Mode: syscall.S_IFREG}
	mutation.Inode, mutation.Name = s.resolveEntry(words[1])
	switch words[0] {
	case "mkdir":
		mutation.Kind, mutation.Mode = pb.MutationKind_MUTATION_KIND_CREATE, syscall.S_IFDIR
		s.mutex.Lock()
		s.nextPlacement = s.parseNumber(words[2])
		s.mutex.Unlock()
	case "rename":
		mutation.NewParent, mutation.NewName = s.resolveEntry(words[2])
	case "link":
		mutation.TargetInode = s.resolvePath(words[1])
		mutation.Inode, mutation.Name = s.resolveEntry(words[2])
	case "chmod":
		mutation.Kind, mutation.Inode, mutation.Name = pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES, s.resolvePath(words[1]), nil
		mutation.Change = &pb.AttributeChange{Fields: uint32(pb.AttributeField_ATTRIBUTE_FIELD_MODE), Mode: uint32(s.lastSequence % 0o777)}
	}
	return mutation
}

func (s *script) buildCall(words []string) func() string {
	options := map[string]uint64{}
	for _, word := range words {
		if name, value, isOption := strings.Cut(word, "="); isOption {
			options[name] = s.parseNumber(value)
		}
	}
	mutation, firstSequence, callCount := s.buildMutation(words), cmp.Or(options["sequence"], s.lastSequence+1), max(options["repeat"], 1)
	mutation.Generation, s.lastSequence = options["generation"], s.lastSequence+callCount
	return func() (result string) {
		for sequence := firstSequence; sequence < firstSequence+callCount; sequence++ {
			request := &testProposal{replica: s.replicas[s.FindOwner(mutation.Inode)], result: make(chan string, 1)}
			request.Mutation.Command = pb.PartitionCommand{
				Mutation: mutation, Credentials: &pb.Credentials{}, Session: &pb.Session{ClientId: sequence, Sequence: 1}, CheckedTerm: options["term"],
			}
			result = request.execute()
		}
		if options["repeat"] != 0 {
			return ""
		}
		return result
	}
}

func TestDirectMutationAllocatesNothing(t *testing.T) {
	c := newCluster(t.Context(), t)
	defer (&script{cluster: c}).stop(func() {})
	x := c.replicas[1].executor
	x.ObserveOutcome(&partition.Outcome{Disposition: partition.NeedsTransaction})
	x.queues.claim(x.queues.takeTicket(operationID{}, priority{}), []key{{inode: 7}}, false)
	rename := &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_RENAME, Inode: inode.Root, Name: []byte("a"), NewParent: inode.Root, NewName: []byte("b")}
	require.True(t, x.IsDirect(rename))
	require.Zero(t, testing.AllocsPerRun(100, func() { x.IsDirect(rename) }))
}
