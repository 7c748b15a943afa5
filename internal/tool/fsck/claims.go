package fsck

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
)

// Only a repair changes how many names an inode lacks. So a run that has claimed an inode before a cut may repeat its link with
// the current change time, for as long as the claim is its own. See journal/orphan-claims.md.

const (
	// claimXattr holds the token of the run that may link the inode. Setting it changes the change time, which fails any link in flight.
	claimXattr = "trusted.rangefs.repair"
	// maxLinkAttempts bounds the attempts for one name of a claimed inode.
	maxLinkAttempts = 1000
)

// OrphanLinker creates the missing dentries of the orphans of one file system.
type OrphanLinker struct {
	Connection *client.Client
	// Check returns the report of a new cut of the file system.
	Check func() (*Report, error)
	// OnResult receives each new path, or EAGAIN for an inode that remains an orphan.
	OnResult func(orphan Orphan, path string, err error)
}

// LinkAll needs a second cut if an orphan has changed since the first, or lacks several names.
func (l OrphanLinker) LinkAll(ctx context.Context, orphans []Orphan) error {
	var remaining []Orphan
	for _, orphan := range orphans {
		path, err := LinkOrphan(ctx, l.Connection, orphan)
		if err == nil {
			l.OnResult(orphan, path, nil)
		} else if !errors.Is(err, syscall.EAGAIN) {
			return fmt.Errorf("link inode %d: %w", orphan.Inode, err)
		}
		if err != nil || orphan.MissingLinkCount > 1 {
			remaining = append(remaining, orphan)
		}
	}
	if len(remaining) == 0 {
		return nil
	}
	fileSystem, err := openAsRoot(ctx, l.Connection, remaining[0].FileSystem, remaining[0].FileSystemID)
	if err != nil {
		return err
	}
	return l.linkWithClaims(ctx, fileSystem, remaining)
}

func (l OrphanLinker) linkWithClaims(ctx context.Context, fileSystem *client.FileSystem, orphans []Orphan) error {
	token, isClaimed := rand.Text(), map[uint64]bool{}
	defer func() {
		for number := range isClaimed {
			_ = fileSystem.RemoveXattrAt(ctx, number, "", claimXattr) // A claim that remains only costs the next run a second cut.
		}
	}()
	for _, orphan := range orphans {
		if err := fileSystem.SetXattrAt(ctx, orphan.Inode, "", claimXattr, []byte(token), 0); err != nil {
			return fmt.Errorf("claim inode %d: %w", orphan.Inode, err)
		}
		isClaimed[orphan.Inode] = true
	}
	report, err := l.Check()
	if err != nil {
		return err
	}
	for _, orphan := range report.Orphans {
		for ; isClaimed[orphan.Inode] && orphan.FileSystemID == fileSystem.ID() && orphan.MissingLinkCount > 0; orphan.MissingLinkCount-- {
			path, err := linkClaimedOrphan(ctx, fileSystem, orphan, token)
			if err != nil && !errors.Is(err, syscall.EAGAIN) {
				return fmt.Errorf("link inode %d: %w", orphan.Inode, err)
			}
			if l.OnResult(orphan, path, err); err != nil {
				break
			}
		}
	}
	return nil
}

// linkClaimedOrphan reads the change time before the claim, so that a later claim of another run fails the link.
func linkClaimedOrphan(ctx context.Context, fileSystem *client.FileSystem, orphan Orphan, token string) (string, error) {
	directory, err := prepareOrphanDirectory(ctx, fileSystem)
	if err != nil {
		return "", err
	}
	for range maxLinkAttempts {
		info, err := fileSystem.LstatAt(ctx, orphan.Inode, "")
		if err != nil {
			return "", err
		}
		if err := checkClaim(ctx, fileSystem, orphan.Inode, token); err != nil {
			return "", err
		}
		orphan.ChangeTime = info.Attributes.ChangeTime
		if path, err := linkIntoDirectory(ctx, fileSystem, orphan, directory); !errors.Is(err, syscall.EAGAIN) {
			return path, err
		}
	}
	return "", fmt.Errorf("it changed during each of %d attempts; pause the jobs that change it: %w", maxLinkAttempts, syscall.EAGAIN)
}

// checkClaim fails with EAGAIN unless the claim of an inode is expectedToken, which is empty for none.
func checkClaim(ctx context.Context, fileSystem *client.FileSystem, number uint64, expectedToken string) error {
	token, err := fileSystem.GetXattrAt(ctx, number, "", claimXattr)
	if err != nil && !errors.Is(err, syscall.ENODATA) {
		return err
	}
	if string(token) != expectedToken {
		return fmt.Errorf("another run of fsck has claimed it: %w", syscall.EAGAIN)
	}
	return nil
}
