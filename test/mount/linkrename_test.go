package mount

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

func TestKnownBugRenameBetweenLinksNeedsWritePermission(t *testing.T) {
	skipUnlessRoot(t)
	m := startFixture(t).mount()
	runScript(t, `cd "$1"; mkdir -m 755 755; touch 755/a; ln 755/a 755/b`, m.Path(""))
	var violation error
	runAs(t, ownerID, ownerID, nil, func() { violation = unix.Rename(m.Path("755/a"), m.Path("755/b")) })
	knownbug.ExpectFailure(t, "rename-between-links-needs-permission", violation)
}
