package client

import (
	"cmp"
	"context"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// maxInodesPerRead keeps one request from holding a partition's lock for more than about a millisecond.
const maxInodesPerRead = 1024

// StatInodes returns the attributes of inodes, without Contents. It sends one request for each partition and 1,024 inodes.
func (f *FileSystem) StatInodes(ctx context.Context, numbers []uint64) []Result {
	entries, results := make([]*DirEntry, len(numbers)), make([]Result, len(numbers))
	for index, number := range numbers {
		entries[index] = &DirEntry{Inode: number}
	}
	o := f.newOperation(ctx)
	o.fetchAttributes(entries, func(*exchange, int) {}, func(*exchange, error) {}, func(index int, err error) {
		results[index] = newResult("stat", "", DirEntry{}, err)
	})
	for index, entry := range entries {
		if entry.HasAttributes {
			results[index] = newResult("stat", "", *entry, nil)
		}
	}
	return results
}

// fetchAttributes fills in the attributes of entries, with one request per partition, and reports each failure.
// addCondition is called for each entry of each request, and observeResult for the result of each request.
func (o *operation) fetchAttributes(entries []*DirEntry, addCondition func(x *exchange, index int), observeResult func(*exchange, error),
	handleError func(index int, err error),
) {
	groups := o.groupByPartition(entries)
	var omitted []int
	o.runPipeline(len(groups), func(position int, x *exchange) error {
		group := groups[position]
		read := x.setRead(pb.ReadKind_READ_KIND_GET_MANY_ATTRIBUTES, entries[group[0]].Inode, "")
		read.Inodes = make([]uint64, len(group))
		for offset, index := range group {
			read.Inodes[offset] = entries[index].Inode
			addCondition(x, index)
		}
		return nil
	}, func(position int, x *exchange, err error) {
		observeResult(x, err)
		rest := x.response.Value
		for _, index := range groups[position] {
			var encoded []byte
			if err == nil {
				if encoded, rest, err = inode.CutAttributes(rest); err != nil {
					err = errMalformedResponse
				}
			}
			if err == nil && len(encoded) == 0 {
				omitted = append(omitted, index)
			} else {
				setAttributes(entries, index, encoded, err, handleError)
			}
		}
	})
	// A read of one inode waits for a pending change, follows a redirect, and reports an absent inode.
	o.runPipeline(len(omitted), func(position int, x *exchange) error {
		x.setRead(pb.ReadKind_READ_KIND_GET_ATTRIBUTES, entries[omitted[position]].Inode, "")
		addCondition(x, omitted[position])
		return nil
	}, func(position int, x *exchange, err error) {
		observeResult(x, err)
		setAttributes(entries, omitted[position], x.response.Attributes, err, handleError)
	})
}

func setAttributes(entries []*DirEntry, index int, encoded []byte, err error, handleError func(index int, err error)) {
	if err == nil && entries[index].Attributes.Decode(encoded) != nil {
		err = errMalformedResponse
	}
	if entries[index].HasAttributes = err == nil; err != nil {
		handleError(index, err)
	}
}

// groupByPartition returns the indexes of entries in groups that one request can read. Each is sorted by inode
// number, which is the order of the server's table.
func (o *operation) groupByPartition(entries []*DirEntry) (groups [][]int) {
	indexes := make([]int, len(entries))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(entries[a].Inode, entries[b].Inode) })
	for len(indexes) > 0 {
		owner, _ := o.findPartition(o.ctx, entries[indexes[0]].Inode)
		length := 1
		for length < min(len(indexes), maxInodesPerRead) && (owner.GetEnd() == 0 || entries[indexes[length]].Inode < owner.End) {
			length++
		}
		groups, indexes = append(groups, indexes[:length]), indexes[length:]
	}
	return groups
}
