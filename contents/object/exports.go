package object

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// The directories objects and objects/XX may be mount points. On a machine that lacks the export, an object would go to the
// directory below, where no other machine finds it. So each has markers, and the root has a record of each marker:
//
//	objects/XX/KIND     exports/XX-KIND
//
// Both are empty directories, which no listing of objects shows. A marker is durable before its record exists.

const (
	recordDirectory = "exports"
	// A directory gets usedMarker once it has objects, and mountedMarker once a writer has found a mount there. Only the latter
	// tells an export from the directory below, if that was copied to it.
	usedMarker, mountedMarker = "used", "mounted"
)

var objectDirectory = path.Clean(Prefix)

// findExportKey returns objects/XX for a key below that, or nothing.
func findExportKey(key string) string {
	if rest, isObject := strings.CutPrefix(key, Prefix); isObject && strings.IndexByte(rest, '/') == 2 {
		return key[:len(Prefix)+2]
	}
	return ""
}

func formatRecordKey(key, kind string) string {
	return recordDirectory + "/" + path.Base(key) + "-" + kind
}

// hasKey does not follow a final symbolic link.
func (d *Directory) hasKey(key string) (bool, error) {
	_, err := os.Lstat(d.getPath(key))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return false, nil
	}
	return err == nil, err
}

// checkMarkers fails if the directory key exists, and lacks a recorded marker. It returns the kind of the marker that it has found.
func (d *Directory) checkMarkers(key string) (string, error) {
	for _, kind := range [...]string{mountedMarker, usedMarker} {
		if isRecorded, err := d.hasKey(formatRecordKey(key, kind)); err != nil {
			return "", err
		} else if !isRecorded {
			continue
		}
		if isMarked, err := d.hasKey(key + "/" + kind); isMarked || err != nil {
			return kind, err
		}
		if exists, err := d.hasKey(key); !exists {
			return "", err
		}
		return "", fmt.Errorf("%w: %s is not what other machines use, since it lacks the subdirectory %q; mount its export, or create that subdirectory if its objects are lost",
			ErrNoRoot, d.getPath(key), kind)
	}
	return "", nil
}

// checkExport fails if key is below a mount point that lacks its export.
func (d *Directory) checkExport(key string) (err error) {
	if exportKey := findExportKey(key); exportKey != "" {
		if _, err = d.checkMarkers(objectDirectory); err == nil {
			_, err = d.checkMarkers(exportKey)
		}
	}
	return err
}

func (d *Directory) isMountPoint(key string) bool {
	var status unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, d.getPath(key), 0, 0, &status) == nil && status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// markDirectory checks the directory key, creates it if it is absent, and returns the key of its marker.
func (d *Directory) markDirectory(key string) (string, error) {
	kind, err := d.checkMarkers(key)
	switch {
	case err != nil:
		return "", err
	case kind != mountedMarker && d.isMountPoint(key):
		kind = mountedMarker
	case kind == "":
		kind = usedMarker
	default:
		return key + "/" + kind, nil
	}
	markerKey := key + "/" + kind
	if err = d.createDirectories(markerKey); err == nil {
		err = d.syncName(markerKey)
	}
	if err == nil {
		err = d.createDirectories(formatRecordKey(key, kind)) // The next writer repeats a record that a power loss has undone.
	}
	return markerKey, err
}

// prepareExport precedes a put below exportKey, and returns the key of its marker.
func (d *Directory) prepareExport(exportKey string) (string, error) {
	if known, found := d.markerKeys.Load(exportKey); found {
		if isMarked, err := d.hasKey(known.(string)); isMarked || err != nil {
			return known.(string), err
		}
	}
	if _, err := d.markDirectory(objectDirectory); err != nil {
		return "", err
	}
	markerKey, err := d.markDirectory(exportKey)
	if err == nil {
		d.markerKeys.Store(exportKey, markerKey)
	}
	return markerKey, err
}

// MarkExports lets other machines detect that they lack an export that this one has. It fails if this one lacks any.
func (d *Directory) MarkExports() error {
	keys := []string{objectDirectory}
	for index := 0; index < len(keys); index++ {
		// An error leaves the directory to its first put.
		entries, _ := os.ReadDir(d.getPath(keys[index]))
		_, err := d.checkMarkers(keys[index])
		if err == nil && (len(entries) > 0 || d.isMountPoint(keys[index])) {
			_, err = d.markDirectory(keys[index])
		}
		if err != nil && !IsFinal(err) { // Full storage must not prevent the mount through which files are deleted.
			return err
		}
		for _, entry := range entries {
			if index == 0 && len(entry.Name()) == 2 {
				keys = append(keys, Prefix+entry.Name())
			}
		}
	}
	return nil
}
