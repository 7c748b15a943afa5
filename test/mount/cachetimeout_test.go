package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestCachedCallsSendNoRequest(t *testing.T) {
	f := startFixture(t)
	m := f.mount("-o", "cache-timeout=1h", "--http-listen", "127.0.0.1:0")
	runScript(t, `cd "$1"; mkdir -p a/b; cd a/b; touch $(seq 100)`, f.mount().Directory)
	require.Len(t, listNames(t, m.Path("a/b")), 100)
	index := 0
	requireRequestCount(t, m, 0, "the first stat of a listed file", func() error {
		index++
		return unix.Stat(m.Path(fmt.Sprint("a/b/", index)), &unix.Stat_t{})
	})
	requireRequestCount(t, m, 0, "stat of an absent name", func() error { return ignoreErrnos(unix.Stat(m.Path("a/b/absent"), &unix.Stat_t{}), unix.ENOENT) })
}

func TestCachedReadsSaveRequestsAndSeeEarlierChanges(t *testing.T) {
	const size, readLength = 1 << 20, 1024
	f := startFixture(t)
	m, otherPath := f.mount("-o", "cache-reads", "--http-listen", "127.0.0.1:0"), f.mount().Path("file")
	writeFile(t, otherPath, strings.Repeat("x", size))
	reader, buffer := openFile(t, m.Path("file"), os.O_RDONLY), make([]byte, readLength)
	before := readCounter(t, m, "calls_total")
	for range size / readLength {
		_, err := io.ReadFull(reader, buffer)
		require.NoError(t, err)
		require.Equal(t, readLength, bytes.Count(buffer, []byte("x")))
	}
	require.Less(t, readCounter(t, m, "calls_total")-before, size/readLength/3)
	writeFile(t, otherPath, "one")
	requireText(t, "one", reader.Name())
	require.NoError(t, writeDurably(otherPath, os.O_APPEND, " two"))
	requireOpenText(t, "one two", reader)
	writeAt(t, openFile(t, reader.Name(), os.O_WRONLY), "ONE", 0)
	requireOpenText(t, "ONE two", reader)
}

func TestNewMountReplacesKilledCachedMount(t *testing.T) {
	f := startFixture(t)
	killed := f.mount("-o", "cache-timeout=1h")
	require.NoError(t, unix.Mkdir(killed.Path("shot"), 0o755))
	getStatus(t, killed.Directory)
	killed.Stop(syscall.SIGKILL)
	require.Equal(t, []string{"shot"}, listNames(t, f.StartMountOn(killed.Directory, fileSystemName).Directory))
}

func TestCachedMountSeesItsOwnChangesAtOnce(t *testing.T) {
	const script = `cd "$1"; show() { echo "$(ls -AF | xargs) / $(stat -c '%n %s %h %a' f g 2>/dev/null | xargs) / $(stat -c %h .)"; }
		mkdir work; cd work; show; printf one >f; show; printf two >>f; show; ln f g; show; chmod 600 g; show; truncate -s 2 f; show; rm f; show
		mv g f; show; printf other >t; mv t f; show; cat f; mkdir -p d/e n; show
		(cd d/e; mv ../../d ../../n/moved; mkdir ../../moved/x; /bin/pwd | grep -o '/work/n/.*'; ls ..); show; rm -r n; show`
	f := startFixture(t)
	require.Equal(t, runScript(t, script, f.mount().Directory), runScript(t, `rm -r "$1/work";`+script, f.mount("-o", "cache-timeout=1h").Directory))
}

func TestCachedMountOpensTheCurrentFile(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount("-o", "cache-timeout=1h"), f.mount()
	for index, change := range []string{
		`printf %s "$2" >file`, `printf %s "$2" >file`, `printf %s "$2" >new; mv new file`, `mv file former; printf %s "$2" >file`,
		`printf %s "$2" | dd of=file conv=notrunc`,
	} {
		expected := fmt.Sprint("version ", 1<<(4*min(index, 3))+index)
		runScript(t, `cd "$1"; `+change, other.Directory, expected)
		file := openFile(t, m.Path("file"), os.O_RDONLY)
		mapping, err := unix.Mmap(int(file.Fd()), 0, len(expected), unix.PROT_READ, unix.MAP_PRIVATE)
		require.NoError(t, err)
		requireOpenText(t, expected, file)
		require.Equal(t, expected, string(mapping))
		require.NoError(t, errors.Join(unix.Munmap(mapping), file.Close()))
	}
	require.NoError(t, os.Remove(other.Path("file")))
	require.ErrorIs(t, tryOpen(m.Path("file"), os.O_RDONLY), unix.ENOENT)
	writeFile(t, other.Path("file"), "text")
	require.ErrorIs(t, tryOpen(m.Path("file"), os.O_CREATE|os.O_EXCL), unix.EEXIST)
}

func TestCachedMountSeesOtherChangesAfterTheTimeout(t *testing.T) {
	f := startFixture(t)
	m, other := f.mount("-o", "cache-timeout=200ms"), f.mount()
	const script = `cd "$1"; stat -c '%n %s %a' a a/file a/absent b 2>&1 || true`
	runScript(t, `cd "$1"; mkdir a b; touch a/file; ls -l a`, m.Directory)
	runScript(t, script, m.Directory)
	expected := runScript(t, `cd "$1"; rmdir b; chmod 700 a; echo text >a/file; touch a/absent;`+script, other.Directory)
	harness.WaitUntil(t, "the mount shows the changes", func() bool { return runScript(t, script, m.Directory) == expected })
}
