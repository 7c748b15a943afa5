package contents

import (
	"context"

	"github.com/mulberry-render-works/rangefs/client"
)

// UnstoredLayout marks an imported inode, whose contents no data layer has. A content file with its number is a
// leftover. A truncation to size 0 replaces it with Layout.
const UnstoredLayout = "unstored/1"

// IsUnstored reports whether an inode has UnstoredLayout.
func IsUnstored(ctx context.Context, fileSystem *client.FileSystem, number uint64) (bool, error) {
	layout, err := fileSystem.GetLayoutAt(ctx, number, "")
	return string(layout) == UnstoredLayout, err
}

// SetLayout gives Layout to an inode whose content file exists.
func SetLayout(ctx context.Context, fileSystem *client.FileSystem, number uint64) error {
	_, err := fileSystem.LsetAttrAt(ctx, number, "", client.AttributeChange{Fields: client.FieldLayout, Layout: []byte(Layout)})
	return err
}

// replaceUnstoredLayout follows the creation of an empty content file.
func replaceUnstoredLayout(ctx context.Context, fileSystem *client.FileSystem, number uint64) error {
	if isUnstored, err := IsUnstored(ctx, fileSystem, number); !isUnstored {
		return err
	}
	return SetLayout(ctx, fileSystem, number)
}
