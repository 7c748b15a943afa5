package treesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// localTree is what the directories of one local tree know about their file systems. Each map is keyed by a device number.
type localTree struct {
	// volumes has a volume.
	volumes sync.Map
	// devices has an *os.File if isDestination is set.
	devices       sync.Map
	isDestination bool
}

// recordDevice keeps a descriptor for syncDevices.
func (t *localTree) recordDevice(d *localDirectory, device uint64) error {
	if _, found := t.devices.Load(device); found || !t.isDestination {
		return nil
	}
	file, err := d.openName(".", unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	if _, found := t.devices.LoadOrStore(device, file); found {
		file.Close()
	}
	return nil
}

// beginChanges precedes the first change of a destination, whose root is a name in parent.
func (t *localTree) beginChanges(parent *localDirectory, root *entry) error {
	if t.isDestination = true; root.isDirectory() {
		return nil
	}
	var status unix.Stat_t
	if err := unix.Fstat(parent.descriptor, &status); err != nil {
		return err
	}
	return t.recordDevice(parent, status.Dev)
}

// syncDevices makes the names and the attributes durable, also those that an interrupted run has left.
func (t *localTree) syncDevices() (err error) {
	for _, file := range t.devices.Range {
		err = cmp.Or(err, os.NewSyscallError("syncfs", unix.Syncfs(int(file.(*os.File).Fd()))))
	}
	return err
}

func (t *localTree) close() {
	for _, file := range t.devices.Range {
		file.(*os.File).Close()
	}
}

func (d *localDirectory) getVolume(e *entry) (volume, error) {
	if known, found := d.tree.volumes.Load(e.Dev); found {
		return known.(volume), nil
	}
	found := volume{name: findMountSource(e.Dev)}
	if found.name == "" {
		found.id = fmt.Sprint("device ", e.Dev)
	} else if value, err := readValue(func(buffer []byte) (int, error) {
		return unix.Lgetxattr(d.getShortPath(e.name), inode.VolumeXattr, buffer)
	}); err == nil {
		found.id, found.storeDirectory, _ = strings.Cut(string(value), " ")
	} else if !errors.Is(err, unix.EOPNOTSUPP) {
		return found, err
	}
	d.tree.volumes.Store(e.Dev, found)
	return found, nil
}

// findMountSource returns FS or FS@SNAPSHOT for the device of a rangefs mount, and otherwise "".
func findMountSource(device uint64) string {
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	for line := range strings.Lines(string(mounts)) {
		_, source, isRangefs := strings.Cut(line, " - fuse.rangefs ")
		if isRangefs && strings.Fields(line)[2] == fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device)) {
			name, _, _ := strings.Cut(strings.Fields(source)[0], ":")
			return name
		}
	}
	return ""
}

// listLineage returns Location.lineage for root, a name in d. The path of d is absolute and has no symbolic link.
func (d *localDirectory) listLineage(root *entry) (found lineage, err error) {
	var directories []*entry
	if root.isDirectory() {
		directories = append(directories, root)
	}
	for path := filepath.Clean(d.path); len(directories) == 0 || directories[len(directories)-1].name != "/"; path = filepath.Dir(path) {
		ancestor := &entry{parent: d, name: path}
		if err := d.loadStatus(context.Background(), ancestor); err != nil {
			return nil, err
		}
		directories = append(directories, ancestor)
	}
	for _, e := range directories {
		described, err := d.getVolume(e)
		if err != nil {
			return nil, err
		}
		found = append(found, identity{described, e.Ino})
	}
	return found, nil
}
