package client

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

func FuzzDecodeListing(f *testing.F) {
	reference := inode.Reference{Number: 9, Type: inode.TypeFile}.Append(nil)
	listing := inode.AppendListingEntry(nil, []byte("local"), reference, (&Attributes{Mode: 0o100644, Size: 3}).Append(nil))
	f.Add(inode.AppendListingEntry(listing, []byte("remote"), reference, nil))
	f.Add(listing[:len(listing)-1])
	f.Fuzz(func(t *testing.T, listing []byte) {
		entries, err := decodeListing(listing, nil)
		if err != nil {
			return
		}
		for _, entry := range entries {
			var expected inode.ListingEntry
			listing, err = expected.Decode(listing)
			require.NoError(t, err)
			require.Equal(t, string(expected.Name), entry.Name())
			require.Equal(t, expected.Number, entry.Inode)
		}
		require.Empty(t, listing)
	})
}

func FuzzParsePath(f *testing.F) {
	for _, text := range []string{"/", "a//\xff\xfe//b/", "./../a", "a/" + strings.Repeat("n", 256) + "/b"} {
		f.Add(text, uint32(1))
	}
	f.Fuzz(func(t *testing.T, text string, count uint32) {
		parsed, err := parsePath(5, text)
		if err != nil {
			return
		}
		names := slices.DeleteFunc(strings.Split(text, "/"), func(name string) bool { return name == "" })
		require.Equal(t, strings.Join(names, "/"), parsed.components)
		first, rest := splitAfter(parsed.components, count)
		split := min(int(count), len(names))
		require.Equal(t, []string{strings.Join(names[:split], "/"), strings.Join(names[split:], "/")}, []string{first, rest})
		if index := slices.IndexFunc(names, func(name string) bool { return len(name) > inode.MaxNameLength }); index >= 0 {
			names = names[:index]
		}
		require.Equal(t, strings.Join(names, "/"), trimAtLongName(parsed.components))
	})
}
