package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
)

// ClientTarget executes operations through the Go client.
type ClientTarget struct {
	root, unprivileged *client.FileSystem
}

// NewClientTarget returns a target that calls fileSystem as root or as UnprivilegedID.
func NewClientTarget(fileSystem *client.FileSystem) *ClientTarget {
	return &ClientTarget{
		root:         fileSystem.WithCredentials(client.Credentials{}),
		unprivileged: fileSystem.WithCredentials(client.Credentials{UID: UnprivilegedID, GID: UnprivilegedID}),
	}
}

// Execute implements [Target].
func (t *ClientTarget) Execute(ctx context.Context, inputs []Input) []Output {
	var outputs []Output
	if len(inputs) > 1 {
		outputs = t.executeBatch(ctx, inputs)
	} else if inputs[0].Kind.IsMutation() {
		outputs = append(outputs, t.executeMutation(ctx, &inputs[0]))
	} else {
		outputs = append(outputs, t.executeRead(ctx, &inputs[0]))
	}
	for index := range outputs {
		outputs[index].RouteVersion = t.root.RouteVersion()
	}
	return outputs
}

func (l Location) getBase() uint64 { return cmp.Or(l.Base, client.RootInode) }

// completeOutput returns output if err is nil, and otherwise the classification of err.
func completeOutput(output Output, err error) Output {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil:
		output.Outcome = OutcomeDone
		return output
	case errors.Is(err, client.ErrUnknownOutcome):
		return Output{Outcome: OutcomeUnknown, Error: err.Error()}
	case errors.Is(err, client.ErrUnavailable):
		return Output{Outcome: OutcomeUnavailable, Error: err.Error()}
	case isErrno:
		return Output{Outcome: OutcomeDone, Errno: errno, Error: errno.Error()}
	}
	return Output{Outcome: OutcomeInvalid, Error: err.Error()}
}

func convertInfo(info client.FileInfo, err error) Output {
	return completeOutput(Output{Inode: info.Inode, Attributes: convertAttributes(&info.Attributes)}, err)
}

func convertAttributes(a *client.Attributes) Attributes {
	return Attributes{a.Mode, a.UID, a.LinkCount, a.Size, a.Parent}
}

func convertValue[Value string | []byte](value Value, err error) Output {
	return completeOutput(Output{Value: string(value)}, err)
}

func convertEntry(entry client.DirEntry) Entry {
	converted := Entry{Name: entry.Name(), Inode: entry.Inode, Type: entry.Attributes.Mode & syscall.S_IFMT}
	if entry.HasAttributes {
		converted.Attributes = convertAttributes(&entry.Attributes)
	}
	return converted
}

// getXattrFlags returns the flags of setxattr(2).
func getXattrFlags(flag Flag) client.XattrFlags {
	return map[Flag]client.XattrFlags{FlagExclusive: client.XattrCreate, FlagExisting: client.XattrReplace}[flag]
}

func (t *ClientTarget) executeMutation(ctx context.Context, input *Input) Output {
	f, base, path, destination := t.root, input.getBase(), input.Path, input.Destination
	setAttributes := func(change client.AttributeChange) Output { return convertInfo(f.SetAttrAt(ctx, base, path, change)) }
	var err error
	switch input.Kind {
	case KindCreate:
		return convertInfo(f.MknodAt(ctx, base, path, client.Node{Mode: uint32(input.Number)}))
	case KindMkdir:
		return convertInfo(f.MknodAt(ctx, base, path, client.Node{Mode: syscall.S_IFDIR | uint32(input.Number)}))
	case KindSymlink:
		return convertInfo(f.SymlinkAt(ctx, input.Value, base, path))
	case KindLink:
		return convertInfo(f.LinkAt(ctx, base, path, destination.getBase(), destination.Path))
	case KindChmod:
		return setAttributes(client.AttributeChange{Fields: client.FieldMode, Mode: uint32(input.Number)})
	case KindChown:
		return setAttributes(client.AttributeChange{Fields: client.FieldUID, UID: uint32(input.Number)})
	case KindTruncate:
		return setAttributes(client.AttributeChange{Fields: client.FieldSize, Size: input.Number})
	case KindSetLayout:
		return setAttributes(client.AttributeChange{Fields: client.FieldLayout, Layout: []byte(input.Value)})
	case KindUnlink:
		err = f.UnlinkAndRetain(ctx, base, path, input.Number)
	case KindRmdir:
		err = f.RmdirAt(ctx, base, path)
	case KindRename:
		options := client.RenameOptions{NoReplace: input.Flag == FlagExclusive, Exchange: input.Flag == FlagExisting}
		err = f.RenameAt(ctx, base, path, destination.getBase(), destination.Path, options)
	case KindSetXattr:
		err = f.SetXattrAt(ctx, base, path, XattrName, []byte(input.Value), getXattrFlags(input.Flag))
	case KindRemoveXattr:
		err = f.RemoveXattrAt(ctx, base, path, XattrName)
	case KindRelease:
		if err = f.ReleaseInode(ctx, base); errors.Is(err, client.ErrUnavailable) {
			err = client.ErrUnknownOutcome // the client repeats it in the background
		}
	default:
		err = fmt.Errorf("unknown kind %q", input.Kind)
	}
	return completeOutput(Output{}, err)
}

func (t *ClientTarget) executeRead(ctx context.Context, input *Input) (output Output) {
	f, base, path := t.root, input.getBase(), input.Path
	if input.IsUnprivileged {
		f = t.unprivileged
	}
	switch input.Kind {
	case KindLookup:
		entry, err := f.LookupAt(ctx, base, path)
		return completeOutput(Output{Inode: entry.Inode}, err)
	case KindLstat:
		return convertInfo(f.LstatAt(ctx, base, path))
	case KindStat:
		return convertInfo(f.StatAt(ctx, base, path))
	case KindReadlink:
		return convertValue(f.ReadlinkAt(ctx, base, path))
	case KindGetLayout:
		return convertValue(f.GetLayoutAt(ctx, base, path))
	case KindGetXattr:
		return convertValue(f.GetXattrAt(ctx, base, path, XattrName))
	case KindListXattrs:
		xattrNames, err := f.ListXattrsAt(ctx, base, path)
		return convertValue(strings.Join(xattrNames, ","), err)
	case KindReadPage:
		page, err := f.ReadDirPageAt(ctx, base, path, client.ListOptions{After: input.Value, Limit: int(input.Number), NamesOnly: true})
		for _, entry := range page.Entries {
			output.Entries = append(output.Entries, convertEntry(entry))
		}
		output.HasMore = page.HasMore
		return completeOutput(output, err)
	default:
		for entry, err := range f.ListAt(ctx, base, path, client.ListOptions{Limit: int(input.Number)}) {
			if err != nil {
				return completeOutput(output, err)
			}
			output.Entries = append(output.Entries, convertEntry(entry))
		}
		return completeOutput(output, nil)
	}
}

func (t *ClientTarget) executeBatch(ctx context.Context, inputs []Input) (outputs []Output) {
	var paths []string
	var requests []client.CreateRequest
	for _, input := range inputs {
		paths = append(paths, input.Path)
		requests = append(requests, client.CreateRequest{Path: input.Path, Node: client.Node{Mode: uint32(input.Number)}})
	}
	var results []client.Result
	switch base := inputs[0].getBase(); inputs[0].Kind {
	case KindCreate:
		results = t.root.CreateBatch(ctx, base, requests)
	case KindStat:
		results = t.root.StatBatch(ctx, base, paths)
	default:
		for _, err := range t.root.UnlinkBatch(ctx, base, paths) {
			results = append(results, client.Result{Err: err})
		}
	}
	for _, result := range results {
		outputs = append(outputs, convertInfo(result.Info, result.Err))
	}
	return outputs
}
