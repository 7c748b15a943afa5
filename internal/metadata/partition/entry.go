package partition

import (
	"fmt"
	"iter"

	"github.com/mulberry-render-works/rangefs/internal/platform/prefetch"
)

// EntryApplier applies the commands of log entries. It decodes one command ahead, whose rows then load while its predecessor
// applies. The zero value is ready for use.
type EntryApplier struct{ appliers [2]Applier }

// Apply applies commands in order, and yields after each. It yields an error, and ends, at one that is not a command.
func (e *EntryApplier) Apply(p *Partition, entry Entry, commands [][]byte) iter.Seq2[Outcome, error] {
	return func(yield func(Outcome, error) bool) {
		prefetch.Value(p)
		if p.BeginEntry(entry); len(commands) == 0 {
			return
		}
		prefetch.Value(p.assignment)
		p.tables.PrefetchTables()
		err := e.appliers[0].decodeAndPrefetch(p, commands[0])
		for index := 0; index < len(commands) && err == nil; index++ {
			if next := index + 1; next < len(commands) {
				err = e.appliers[next%2].decodeAndPrefetch(p, commands[next])
			}
			if outcome, err := e.appliers[index%2].applyDecoded(p, entry); !yield(outcome, err) || err != nil {
				return
			}
		}
		if err != nil {
			yield(Outcome{}, fmt.Errorf("decode a command of entry %d: %w", entry.Index, err))
		}
	}
}

func (a *Applier) decodeAndPrefetch(p *Partition, encoded []byte) error {
	err := a.decode(encoded)
	if err == nil && a.mutation.Inode != 0 {
		p.tables.PrefetchRows(&a.mutation)
		prefetch.Value(p.sessions.findRecord(a.session.ClientId))
	}
	return err
}
