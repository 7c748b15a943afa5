package main

import (
	"fmt"
	"strconv"
	"syscall"
	"time"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// inodeType holds the names of an inode type: in JSON, for find --type, and in the mode of ls -l.
type inodeType struct {
	name                   string
	findLetter, modeLetter byte
}

var inodeTypes = [16]inodeType{
	inode.TypeFile:            {"file", 'f', '-'},
	inode.TypeDirectory:       {"directory", 'd', 'd'},
	inode.TypeSymlink:         {"symlink", 'l', 'l'},
	inode.TypeFIFO:            {"fifo", 'p', 'p'},
	inode.TypeSocket:          {"socket", 's', 's'},
	inode.TypeCharacterDevice: {"character_device", 'c', 'c'},
	inode.TypeBlockDevice:     {"block_device", 'b', 'b'},
}

// entryDocument is the JSON form of a directory entry. JSON strings cannot hold invalid UTF-8, so
// such a name, path or target also appears in base64.
type entryDocument struct {
	Name         string `json:"name"`
	NameBase64   []byte `json:"name_base64,omitempty"`
	Path         string `json:"path"`
	PathBase64   []byte `json:"path_base64,omitempty"`
	Inode        uint64 `json:"inode"`
	Type         string `json:"type"`
	Size         uint64 `json:"size"`
	LinkCount    uint32 `json:"nlink"`
	Mode         string `json:"mode"`
	UID          uint32 `json:"uid"`
	GID          uint32 `json:"gid"`
	Device       uint64 `json:"device,omitempty"`
	AccessTime   int64  `json:"atime_ns"`
	ModifyTime   int64  `json:"mtime_ns"`
	ChangeTime   int64  `json:"ctime_ns"`
	Target       string `json:"target,omitempty"`
	TargetBase64 []byte `json:"target_base64,omitempty"`
}

// entry is what the listing commands print about one name.
type entry struct {
	name, path string
	inode      uint64
	attributes *client.Attributes
	// target is the target of a symbolic link, if it was read.
	target string
}

func newEntry(argument remotePath, info client.FileInfo) entry {
	return entry{name: argument.getBaseName(), path: argument.String(), inode: info.Inode, attributes: &info.Attributes}
}

// getInvalidBytes returns the bytes of text if it is not valid UTF-8, and otherwise nil.
func getInvalidBytes(text string) []byte {
	if utf8.ValidString(text) {
		return nil
	}
	return []byte(text)
}

func (e *entry) buildDocument() *entryDocument {
	a := e.attributes
	return &entryDocument{
		Name: e.name, NameBase64: getInvalidBytes(e.name), Path: e.path, PathBase64: getInvalidBytes(e.path),
		Inode: e.inode, Type: inodeTypes[a.Type()].name, Size: a.Size, LinkCount: a.LinkCount,
		Mode: formatOctalMode(a.Mode), UID: a.UID, GID: a.GID, Device: a.Device,
		AccessTime: a.AccessTime, ModifyTime: a.ModifyTime, ChangeTime: a.ChangeTime,
		Target: e.target, TargetBase64: getInvalidBytes(e.target),
	}
}

// formatOctalMode returns the permission bits of mode as four octal digits.
func formatOctalMode(mode uint32) string {
	return strconv.FormatUint(uint64(mode&0o7777|0o10000), 8)[1:]
}

// formatMode returns a mode as ls -l prints it.
func formatMode(mode uint32) string {
	text := []byte("?rwxrwxrwx")
	text[0] = inodeTypes[inode.TypeOf(mode)].modeLetter
	for bit := range 9 {
		if mode&(1<<bit) == 0 {
			text[9-bit] = '-'
		}
	}
	for index, bit := range [...]uint32{syscall.S_ISUID, syscall.S_ISGID, syscall.S_ISVTX} {
		if position := 3 * (index + 1); mode&bit != 0 && text[position] == 'x' {
			text[position] = "sst"[index]
		} else if mode&bit != 0 {
			text[position] = "SST"[index]
		}
	}
	return string(text)
}

// formatSize returns the size, or the major and minor numbers of a device file.
func formatSize(attributes *client.Attributes) string {
	if kind := attributes.Type(); kind == inode.TypeCharacterDevice || kind == inode.TypeBlockDevice {
		return fmt.Sprintf("%d, %d", unix.Major(attributes.Device), unix.Minor(attributes.Device))
	}
	return strconv.FormatUint(attributes.Size, 10)
}

func formatTime(nanoseconds int64, layout string) string {
	return time.Unix(0, nanoseconds).Format(layout)
}

// writeJSONEntry writes the attributes of target as a record with --json, and otherwise nothing.
func (c *console) writeJSONEntry(target remotePath, info client.FileInfo) error {
	e := newEntry(target, info)
	return c.writeJSONRecord(e.buildDocument())
}
