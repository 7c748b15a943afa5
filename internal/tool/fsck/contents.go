package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
)

// KindContents is a file whose content file is missing, or does not match its inode.
const KindContents Kind = "contents"

// CheckContents adds to report the files of fileSystem that mounts cannot read. fileSystem must have the credentials
// of root. The default of dataDirectory is that of the mounts, and only a warning if this process cannot read it.
func CheckContents(ctx context.Context, connection *client.Client, fileSystem *client.FileSystem, dataDirectory string, report *Report) error {
	name := fileSystem.Name()
	published, err := contents.FetchDataDirectory(ctx, connection, fileSystem)
	if err != nil || published == "" && dataDirectory == "" {
		return err
	}
	store, err := contents.OpenClaimedStore(ctx, connection, fileSystem, cmp.Or(dataDirectory, published))
	findings := &findings{fileSystem: name, report: report}
	switch {
	case errors.Is(err, contents.ErrClaimRefused):
		findings.addProblem(KindContents, "%v", err)
		return nil
	case err != nil && dataDirectory == "":
		report.Warnings = append(report.Warnings, fmt.Sprintf("the contents of file system %q were not checked: %v", name, err))
		return nil
	case err != nil:
		return err
	}
	var failure error
	recordFailure := func(err error) {
		if err != nil && !errors.Is(err, syscall.ESTALE) && !errors.Is(err, syscall.ENOENT) { // Clients delete files meanwhile.
			findings.update(func(*Report) { failure = cmp.Or(failure, err) })
		}
	}
	tree := treewalk.Tree{FileSystem: fileSystem, Inode: client.RootInode, Path: "/", OnError: recordFailure}
	err = treewalk.Walk(ctx, tree, treewalk.Options{}, func(directory *treewalk.Directory, entries []client.DirEntry) error {
		for _, entry := range entries {
			if !entry.Attributes.HasLayout {
				continue
			}
			damage, err := store.FindDamage(ctx, fileSystem, entry.Inode)
			if recordFailure(err); damage != "" {
				findings.addProblem(KindContents, "%q: %s", "/"+treewalk.JoinPath(directory.GetPath(), entry.Name()), damage)
			} else if errors.Is(err, client.ErrUnavailable) {
				return err
			}
		}
		return nil
	})
	return cmp.Or(err, failure)
}
