package main

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/client"
)

func newMkdirCommand(options *globalOptions) *cobra.Command {
	var createsParents bool
	var octalMode string
	command := &cobra.Command{
		Use:   "mkdir [-p] FS:/PATH...",
		Short: "Create directories",
		Example: `  rangefs mkdir show1:/shots
  rangefs mkdir -p -m 2775 show1:/shots/010/comp show1:/shots/020/comp`,
		Args: cobra.MinimumNArgs(1),
		RunE: options.runWithSession(func(ctx context.Context, s *session, arguments []string) error {
			node, umask := client.Node{Mode: syscall.S_IFDIR | 0o777}, getUmask()
			if octalMode != "" {
				mode, err := strconv.ParseUint(octalMode, 8, 12)
				if err != nil {
					return newUsageError("invalid --mode %q: expected an octal number up to 7777", octalMode)
				}
				node.Mode = syscall.S_IFDIR | uint32(mode)
				// mkdir(2) ignores this bit. Only five digits clear an inherited one.
				if mode&syscall.S_ISGID != 0 || len(octalMode) >= 5 {
					node.Initial = client.AttributeChange{Fields: client.FieldMode, Mode: uint32(mode)}
				}
			}
			return s.finishRecords(s.applyToPaths(ctx, "mkdir", arguments, func(target remotePath) error {
				if octalMode == "" {
					target.fileSystem = target.fileSystem.WithUmask(umask)
				}
				info, err := createDirectory(ctx, target, node)
				if err != nil && createsParents {
					info, err = createWithParents(ctx, target, node, umask, err)
				}
				if err != nil {
					return err
				}
				return s.writeJSONEntry(target, info)
			}))
		}),
	}
	command.Flags().BoolVarP(&createsParents, "parents", "p", false, "create missing parents, and accept an existing directory")
	command.Flags().StringVarP(&octalMode, "mode", "m", "", "octal `MODE` (default 777 minus the umask)")
	return command
}

// createDirectory adds a set-user-ID bit, which mkdir(2) ignores, to the mode that the new directory has inherited.
func createDirectory(ctx context.Context, target remotePath, node client.Node) (client.FileInfo, error) {
	info, err := target.fileSystem.Mknod(ctx, target.path, node)
	if err != nil || node.Mode&^info.Attributes.Mode&syscall.S_ISUID == 0 {
		return info, err
	}
	change := client.AttributeChange{Fields: client.FieldMode, Mode: info.Attributes.Mode&^syscall.S_IFMT | syscall.S_ISUID}
	changed, err := target.fileSystem.SetAttrAt(ctx, info.Inode, "", change)
	info.Attributes = changed.Attributes
	return info, err
}

// createWithParents continues mkdir -p after the creation of target failed with err.
func createWithParents(ctx context.Context, target remotePath, node client.Node, umask fs.FileMode, err error) (info client.FileInfo, _ error) {
	if errors.Is(err, syscall.ENOENT) {
		parent, _ := path.Split(strings.TrimRight(target.path, "/"))
		// The owner must be able to create the next component, whatever the umask.
		if _, err := target.fileSystem.WithUmask(umask&^0o300).MkdirAll(ctx, parent, 0o777); err != nil {
			return info, err
		}
		info, err = createDirectory(ctx, target, node)
	}
	if errors.Is(err, syscall.EEXIST) {
		existing, statError := statPath(ctx, target, true)
		if statError == nil && existing.IsDir() || statError != nil && !isErrno(statError) {
			return existing, statError
		}
	}
	return info, err
}
