package operations

import (
	"fmt"
	"testing"

	"github.com/mulberry-render-works/rangefs/client"
)

// BenchmarkContendedName starts 3,000 renames from 16 directories onto one name at once.
func BenchmarkContendedName(b *testing.B) {
	const renameCount, directoryCount, clientCount = 3000, 16, 100
	f := startFixture(b, client.FileSystemOptions{OpenPartitions: 8})
	for index := range directoryCount + 1 {
		f.createDirectory(fmt.Sprint("/", index))
	}
	var users []*client.FileSystem
	for range clientCount {
		users = append(users, f.openFileSystem(client.Config{}))
	}
	getPath := func(index int) string { return fmt.Sprintf("/%d/file%d", 1+index%directoryCount, index) }
	for _, count := range []int{1, clientCount} {
		f.runTasks(64, renameCount, func(index int) error { return getError(f.fileSystem.Create(f.ctx, getPath(index), 0o644)) })
		f.measureAction(fmt.Sprintf("rename onto one name, %d clients", count), renameCount, func() {
			f.runTasks(renameCount, renameCount, func(index int) error { return users[index%count].Rename(f.ctx, getPath(index), "/0/latest") })
		})
	}
}
