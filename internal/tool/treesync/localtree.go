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

// recordDevice opens a name in d for syncDevices, unless its device has a descriptor.
func (t *localTree) recordDevice(d *localDirectory, name string, device uint64) error {
	if _, found := t.devices.Load(device); found || !t.isDestination {
		return nil
	}
	file, err := d.openName(name, unix.O_NONBLOCK, 0)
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
	if err := t.recordDevice(parent, ".", status.Dev); !errors.Is(err, unix.EACCES) {
		return err
	}
	return nil // The directory is only writable. The new file or directory gives the descriptor.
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

// rangefsMount is a line of /proc/self/mountinfo.
type rangefsMount struct {
	device uint64
	// name is FS or FS@SNAPSHOT.
	name, mountPoint string
}

var mountPointDecoder = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

func listMounts() (mounts []rangefsMount) {
	text, _ := os.ReadFile("/proc/self/mountinfo")
	for line := range strings.Lines(string(text)) {
		if _, source, isRangefs := strings.Cut(line, " - fuse.rangefs "); isRangefs {
			var major, minor uint32
			fields := strings.Split(line, " ")
			_, _ = fmt.Sscanf(fields[2], "%d:%d", &major, &minor)
			name, _, _ := strings.Cut(strings.Fields(source)[0], ":")
			mounts = append(mounts, rangefsMount{unix.Mkdev(major, minor), name, mountPointDecoder.Replace(fields[4])})
		}
	}
	return mounts
}

// findMountSource returns FS or FS@SNAPSHOT for the device of a rangefs mount, and otherwise "".
func findMountSource(device uint64) string {
	for _, mount := range listMounts() {
		if mount.device == device {
			return mount.name
		}
	}
	return ""
}

// listInnerStores returns volume.storeDirectory for each rangefs mount below the local directory root.
func listInnerStores(root *entry) (paths []string, err error) {
	prefix := strings.TrimSuffix(filepath.Clean(root.getPath()), "/") + "/"
	for _, mount := range listMounts() {
		if strings.HasPrefix(mount.mountPoint, prefix) {
			found, err := root.parent.getVolume(&entry{Stat_t: unix.Stat_t{Dev: mount.device}, name: mount.mountPoint})
			if err != nil {
				return nil, fmt.Errorf("mount point %q: %w", mount.mountPoint, err)
			}
			paths = append(paths, found.storeDirectory)
		}
	}
	return paths, nil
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
