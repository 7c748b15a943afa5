package object

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

func generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func writeObject(t *testing.T, store Store, number uint64, parts ...[]byte) inode.Extent {
	id, err := Write(t.Context(), store, number, parts...)
	require.NoError(t, err)
	length := uint64(len(bytes.Join(parts, nil)))
	return inode.Extent{Length: length, ObjectID: id, ObjectLength: length}
}

func TestAnyRangeOfAnObjectIsRead(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, store Store) {
		random := rand.New(rand.NewPCG(1, 1))
		for _, length := range []int{1, BlockSize - 1, BlockSize, BlockSize + 1, 9<<20 + 5} {
			data, cut := generateBytes(length), random.IntN(length)
			whole := writeObject(t, store, 7, data[:cut], nil, data[cut:])
			for range 10 {
				start := random.Uint64N(uint64(length))
				extent := whole.Intersect(start, start+1+random.Uint64N(uint64(length)))
				buffer := make([]byte, extent.Length)
				require.NoError(t, Read(t.Context(), store, 7, extent, buffer))
				require.True(t, bytes.Equal(data[start:extent.End()], buffer))
			}
		}
	})
}

func TestStoredFormatIsStable(t *testing.T) {
	stored, err := hex.DecodeString("68656c6c6f99d4ed9a")
	require.NoError(t, err)
	store, buffer := NewMemory(), make([]byte, 5)
	require.NoError(t, store.PutObject(t.Context(), "objects/01/23/2a-0123456789abcdef", stored))
	require.NoError(t, Read(t.Context(), store, 42, inode.Extent{Length: 5, ObjectID: 0x0123456789abcdef, ObjectLength: 5}, buffer))
	require.Equal(t, "hello", string(buffer))
}

func TestDamagedObjectIsDetected(t *testing.T) {
	store, data := NewMemory(), generateBytes(2*BlockSize+10)
	extent := writeObject(t, store, 7, data)
	key := FormatKey(7, extent.ObjectID)
	stored := store.objects[key].data
	require.Len(t, stored, int(GetStoredSize(extent.Length)))
	flipped := bytes.Clone(stored)
	flipped[BlockSize+100] ^= 1
	for name, damaged := range map[string][]byte{
		"flipped bit":    flipped,
		"short":          stored[:2*storedBlockSize],
		"zeros":          make([]byte, len(stored)),
		"swapped blocks": slices.Concat(stored[storedBlockSize:2*storedBlockSize], stored[:storedBlockSize], stored[2*storedBlockSize:]),
		"other object":   store.objects[FormatKey(7, writeObject(t, store, 7, data).ObjectID)].data,
	} {
		store.objects[key].data = damaged
		require.ErrorIs(t, Read(t.Context(), store, 7, extent, data), ErrDamaged, name)
	}
	require.ErrorIs(t, Read(t.Context(), store, 8, extent, data), fs.ErrNotExist)
	require.NoError(t, store.PutObject(t.Context(), FormatKey(8, extent.ObjectID), stored))
	require.ErrorIs(t, Read(t.Context(), store, 8, extent, data), ErrDamaged, "other inode")
}

func TestShortContentFileEndsInZeros(t *testing.T) {
	store, buffer := NewMemory(), []byte("xxxxx")
	extent := inode.Extent{Length: 5, ObjectOffset: 1}
	require.ErrorIs(t, Read(t.Context(), store, 0x1ab, extent, buffer), fs.ErrNotExist)
	require.NoError(t, store.PutObject(t.Context(), "files/ab/1ab", []byte("abc")))
	require.NoError(t, Read(t.Context(), store, 0x1ab, extent, buffer))
	require.Equal(t, "bc\x00\x00\x00", string(buffer))
}

// FuzzRead overwrites and shortens a stored object. A read must fail or return the written bytes.
func FuzzRead(f *testing.F) {
	f.Add(uint16(40000), uint16(20000), uint16(0), []byte{}, uint16(0))
	f.Add(uint16(16384), uint16(5), uint16(16383), []byte{1, 2, 3}, uint16(0))
	f.Add(uint16(100), uint16(99), uint16(0), []byte{}, uint16(3))
	f.Fuzz(func(t *testing.T, length, start, damageOffset uint16, damage []byte, removedCount uint16) {
		store, data := NewMemory(), generateBytes(int(length)+1)
		extent := writeObject(t, store, 7, data).Intersect(uint64(min(start, length)), MaxLength)
		stored := store.objects[FormatKey(7, extent.ObjectID)]
		copy(stored.data[min(int(damageOffset), len(stored.data)):], damage)
		stored.data = stored.data[:max(len(stored.data)-int(removedCount), 0)]
		buffer := make([]byte, extent.Length)
		if err := Read(t.Context(), store, 7, extent, buffer); err != nil && len(damage)+int(removedCount) > 0 {
			require.ErrorIs(t, err, ErrDamaged)
		} else {
			require.True(t, bytes.Equal(data[extent.Offset:], buffer))
		}
	})
}

func FuzzParseKey(f *testing.F) {
	for _, key := range []string{FormatKey(1, 2), FormatKey(1, 0), "objects/00/01/1-0000000000000002", "objects/00/00/.nfs0001"} {
		f.Add(key, uint64(42), uint64(1<<63))
	}
	f.Fuzz(func(t *testing.T, key string, number, id uint64) {
		if parsedNumber, parsedID, isValid := ParseKey(key); isValid {
			require.Equal(t, key, FormatKey(parsedNumber, parsedID))
		}
		parsedNumber, parsedID, isValid := ParseKey(FormatKey(number, id))
		require.Equal(t, id != 0, isValid && parsedNumber == number && parsedID == id)
	})
}

func TestOnlyACompactedObjectHasSources(t *testing.T) {
	const number = 7
	store, data, sources := NewMemory(), generateBytes(inode.MaxChangedExtents), make([]inode.Extent, inode.MaxChangedExtents)
	for index := range uint64(len(sources)) {
		sources[index] = inode.Extent{Offset: 100 + index, Length: 1, ObjectID: 2 * index, ObjectOffset: 3, ObjectLength: 4}
	}
	id, err := WriteCompacted(t.Context(), store, number, sources, data)
	require.NoError(t, err)
	extent := inode.Extent{Offset: 100, Length: 1, ObjectID: id, ObjectLength: uint64(len(data)) + GetTrailerSize(sources)}
	actual, err := ReadSources(t.Context(), store, number, extent)
	require.NoError(t, err)
	require.Equal(t, sources, actual)

	// A program can write the bytes of such an object into a file.
	copied := make([]byte, extent.ObjectLength)
	require.NoError(t, Read(t.Context(), store, number, extent, copied))
	require.Equal(t, data, copied[:len(data)])
	extent.ObjectID, err = Write(t.Context(), store, number, copied)
	require.NoError(t, err)
	actual, err = ReadSources(t.Context(), store, number, extent)
	require.NoError(t, err)
	require.Nil(t, actual)

	actual, err = ReadSources(t.Context(), NewMemory(), number, extent)
	require.NoError(t, err, "the id shows that no read is needed")
	require.Nil(t, actual)
}

func FuzzDecodeSources(f *testing.F) {
	valid, err := binary.Append(nil, binary.LittleEndian, []uint64{0, 1, 2, 0, 1, 1, 4})
	require.NoError(f, err)
	f.Add(valid, uint64(4))
	f.Fuzz(func(t *testing.T, suffix []byte, id uint64) {
		if sources := decodeSources(suffix, id); sources != nil {
			require.LessOrEqual(t, GetTrailerSize(sources), uint64(len(suffix)))
			require.True(t, slices.IsSortedFunc(sources, func(a, b inode.Extent) int { return cmp.Compare(a.End(), b.End()) }))
		}
	})
}
