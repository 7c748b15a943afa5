package main

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
)

type findOptions struct {
	namePattern, typeName string
	maxDepth              int
	endsWithNUL           bool
	// An empty value of a flag is a filter too.
	filtersName, filtersType bool
	parsedPattern            shellPattern
}

func newFindCommand(options *globalOptions) *cobra.Command {
	var find findOptions
	command := &cobra.Command{
		Use:   "find FS:/PATH...",
		Short: "List trees recursively, in parallel",
		Long: `List every entry below each path, in parallel. Symbolic links are not followed.

A directory precedes its entries; otherwise the order is unspecified. A path that is not a directory
lists itself. With --json, "name" is the path below the argument.`,
		Example: `  rangefs find show1:/shots --name '*.exr' --type f
  rangefs find show1:/tmp --max-depth 1 --print0 | xargs -0 rangefs rm -r`,
		Args: cobra.MinimumNArgs(1),
	}
	command.RunE = options.runWithSession(func(ctx context.Context, s *session, arguments []string) error {
		find.filtersName, find.filtersType = command.Flags().Changed("name"), command.Flags().Changed("type")
		if err := find.normalizeFilters(); err != nil {
			return err
		}
		return s.finishRecords(s.applyToPaths(ctx, "find", arguments, func(target remotePath) error {
			return find.listTree(ctx, s, target)
		}))
	})
	flags := command.Flags()
	flags.StringVar(&find.namePattern, "name", "", "list only names that match the shell `PATTERN`")
	flags.StringVar(&find.typeName, "type", "", "list only this `TYPE`: f, d, l, p, s, c, b, or its name in JSON")
	flags.IntVar(&find.maxDepth, "max-depth", 0, "descend at most `N` levels; 0 is unlimited")
	flags.BoolVarP(&find.endsWithNUL, "print0", "0", false, "end each path with NUL instead of a newline")
	return command
}

func (o *findOptions) normalizeFilters() (err error) {
	if o.parsedPattern, err = parseShellPattern(o.namePattern); err != nil {
		return newUsageError("invalid --name %q: %v", o.namePattern, err)
	}
	if o.maxDepth < 0 {
		return newUsageError("--max-depth is %d: expected 0 or more", o.maxDepth)
	}
	if !o.filtersType {
		return nil
	}
	index := slices.IndexFunc(inodeTypes[:], func(t inodeType) bool { return o.typeName == t.name || o.typeName == string(t.findLetter) })
	if index < 0 || o.typeName == "" {
		return newUsageError("invalid --type %q: expected f, d, l, p, s, c or b", o.typeName)
	}
	o.typeName = inodeTypes[index].name
	return nil
}

func (o *findOptions) matchesEntry(name string, attributes *client.Attributes) bool {
	if o.filtersType && o.typeName != inodeTypes[attributes.Type()].name {
		return false
	}
	return !o.filtersName || o.parsedPattern.matchesName(name)
}

func (o *findOptions) appendEntry(console *console, buffer *recordBuffer, e entry) {
	if console.isJSON {
		buffer.appendJSON(e.buildDocument())
		return
	}
	buffer.WriteString(console.formatName(e.path))
	buffer.WriteByte(o.getTerminator())
}

func (o *findOptions) getTerminator() byte {
	if o.endsWithNUL {
		return 0
	}
	return '\n'
}

func (o *findOptions) listTree(ctx context.Context, s *session, start remotePath) error {
	info, err := statPath(ctx, start, false)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		var buffer recordBuffer
		if o.matchesEntry(start.getBaseName(), &info.Attributes) {
			o.appendEntry(s.console, &buffer, newEntry(start, info))
		}
		return s.writeRecords(&buffer)
	}
	tree := s.newTree(start, info.Inode)
	options := treewalk.Options{NamesOnly: !s.isJSON, MaxDepth: o.maxDepth}
	buffers := sync.Pool{New: func() any { return new(recordBuffer) }}
	return treewalk.Walk(ctx, tree, options, func(directory *treewalk.Directory, page []client.DirEntry) error {
		buffer := buffers.Get().(*recordBuffer)
		defer buffers.Put(buffer)
		relativeDirectory := directory.GetPath()
		prefix := strings.TrimSuffix(treewalk.JoinPath(treewalk.JoinPath(tree.Path, relativeDirectory), "."), ".")
		for index := range page {
			switch listed := &page[index]; {
			case !o.matchesEntry(listed.Name(), &listed.Attributes):
			case s.isJSON || s.isStdoutTerminal:
				o.appendEntry(s.console, buffer, entry{name: treewalk.JoinPath(relativeDirectory, listed.Name()), path: prefix + listed.Name(),
					inode: listed.Inode, attributes: &listed.Attributes})
			default: // The path needs no quotes, and so no string of its own.
				buffer.WriteString(prefix)
				buffer.WriteString(listed.Name())
				buffer.WriteByte(o.getTerminator())
			}
		}
		return s.writeRecords(buffer)
	})
}
