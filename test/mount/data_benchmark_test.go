package mount

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

var benchmarkDirectory = flag.String("data-benchmark-directory", "", "an empty directory for BenchmarkData, in place of a new mount")

// BenchmarkData makes one call after another through a mount, and checks each read. Run it with -benchtime 1x.
func BenchmarkData(b *testing.B) {
	const blockSize, largeSize, smallFileCount = 1 << 20, 1 << 30, 1000
	directory, block, buffer := *benchmarkDirectory, make([]byte, blockSize), make([]byte, blockSize)
	if directory == "" {
		harness.SkipWithoutFUSE(b)
		f := fixture{harness.StartCluster(b, localcluster.Config{}), b.TempDir()}
		f.RequireSuccess("fs", "create", fileSystemName)
		directory = f.mount().Directory
	}
	_, _ = rand.NewChaCha8([32]byte{}).Read(block)
	write := func(name string, flags, length, size int) error {
		file, err := os.OpenFile(directory+"/"+name, os.O_CREATE|os.O_WRONLY|os.O_TRUNC|flags, 0o666)
		for offset := 0; offset < size && err == nil; offset += length {
			_, err = file.Write(block[offset%(blockSize/length*length):][:length])
		}
		return errors.Join(err, file.Sync(), file.Close())
	}
	read := func(name string, length, size, stride int) error {
		file, err := os.Open(directory + "/" + name)
		for index := 0; index < size/length && err == nil; index++ {
			offset := index * stride * length % largeSize
			if _, err = file.ReadAt(buffer[:length], int64(offset)); err == nil && !bytes.Equal(buffer[:length], block[offset%blockSize:][:length]) {
				err = fmt.Errorf("wrong bytes at offset %d", offset)
			}
		}
		return errors.Join(err, file.Close())
	}
	repeat := func(action func(name string) error) (err error) {
		for index := 0; index < smallFileCount && err == nil; index++ {
			err = action(fmt.Sprint(index))
		}
		return err
	}
	for _, step := range []struct {
		name string
		size int
		run  func(size int) error
	}{
		{"write 1 MiB", largeSize, func(size int) error { return write("large", 0, blockSize, size) }},
		{"read 1 MiB", largeSize, func(size int) error { return read("large", blockSize, size, 1) }},
		{"read 128 KiB", largeSize, func(size int) error { return read("large", 128<<10, size, 1) }},
		{"read 4 KiB", 128 << 20, func(size int) error { return read("large", 4096, size, 1) }},
		{"random read 4 KiB", 64 << 20, func(size int) error { return read("large", 4096, size, 7919) }},
		{"write 4 KiB", 32 << 20, func(size int) error { return write("medium", 0, 4096, size) }},
		{"append 100 B", 500_000, func(size int) error { return write("log", os.O_APPEND, 100, size) }},
		{"write 1000 files", smallFileCount * 4096, func(int) error { return repeat(func(name string) error { return write(name, 0, 4096, 4096) }) }},
		{"read 1000 files", smallFileCount * 4096, func(int) error { return repeat(func(name string) error { return read(name, 4096, 4096, 1) }) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			b.SetBytes(int64(step.size))
			for b.Loop() {
				require.NoError(b, step.run(step.size))
			}
		})
	}
}
