package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	filesPerDirectory = 200
	churnConcurrency  = 32
	// churnRoundCount includes the first round, which only creates.
	churnRoundCount = 11
	// churnPartitionCount is how many partitions the live files fill.
	churnPartitionCount = 20
)

// churnSample holds the sums over all servers after one round.
type churnSample struct {
	Round          int     `json:"round"`
	Seconds        float64 `json:"seconds"`
	CreatedCount   int     `json:"created_files"`
	InodeCount     uint64  `json:"inodes"`
	PartitionCount uint64  `json:"partitions"`
	ResidentBytes  uint64  `json:"server_rss_bytes"`
	DiskBytes      uint64  `json:"server_disk_bytes"`
}

// runChurn fills a new file system with liveFileCount files. Each further round replaces all of them,
// oldest directory first.
func (s *session) runChurn(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.duration)
	defer cancel()
	connection, err := client.Dial(ctx, s.clientConfig)
	if err != nil {
		return err
	}
	defer connection.Close()
	name, start := fmt.Sprint("churn-", time.Now().Unix()), time.Now()
	options := client.FileSystemOptions{PartitionThreshold: uint64(s.liveFileCount / churnPartitionCount)}
	fileSystem, err := connection.CreateFileSystem(ctx, name, options)
	if err != nil {
		return err
	}
	directories := make([]churnDirectory, s.liveFileCount/filesPerDirectory)
	for round := range churnRoundCount {
		replacements, roundContext := errgroup.WithContext(ctx)
		replacements.SetLimit(churnConcurrency)
		for index := range directories {
			replacements.Go(func() error {
				return directories[index].replace(roundContext, fileSystem, fmt.Sprintf("shot-%02d-%07d", round, index))
			})
		}
		if err := replacements.Wait(); err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
		result := churnSample{Round: round, Seconds: time.Since(start).Round(time.Millisecond).Seconds(), CreatedCount: (round + 1) * len(directories) * filesPerDirectory}
		if err := s.addUsage(ctx, name, &result); err != nil {
			return err
		}
		if err := s.output.Encode(result); err != nil {
			return err
		}
	}
	return nil
}

// churnDirectory is zero before its first replacement.
type churnDirectory struct {
	name  string
	inode uint64
}

func getFrameName(prefix string, frame int) string {
	return fmt.Sprintf("%s.beauty.%04d.exr", prefix, frame)
}

func (d *churnDirectory) listFileNames() []string {
	names := make([]string, filesPerDirectory)
	for frame := range names {
		names[frame] = getFrameName(d.name, frame)
	}
	return names
}

func (d *churnDirectory) replace(ctx context.Context, fileSystem *client.FileSystem, name string) error {
	if d.inode != 0 {
		if err := errors.Join(fileSystem.UnlinkBatch(ctx, d.inode, d.listFileNames())...); err != nil {
			return err
		}
		if err := fileSystem.Rmdir(ctx, d.name); err != nil {
			return err
		}
	}
	info, err := fileSystem.Mkdir(ctx, name, 0o755)
	if err != nil {
		return err
	}
	d.name, d.inode = name, info.Inode
	return createFrames(ctx, fileSystem, d.inode, name)
}

func createFrames(ctx context.Context, fileSystem *client.FileSystem, directory uint64, prefix string) (err error) {
	requests := make([]client.CreateRequest, filesPerDirectory)
	for frame := range requests {
		requests[frame] = client.CreateRequest{Path: getFrameName(prefix, frame), Node: client.Node{Mode: 0o644}}
	}
	for _, result := range fileSystem.CreateBatch(ctx, directory, requests) {
		err = errors.Join(err, result.Err)
	}
	return err
}

func (s *session) addUsage(ctx context.Context, fileSystemName string, result *churnSample) error {
	info, infoError := s.managers.GetFileSystem(ctx, fileSystemName)
	list, listError := s.managers.ListServers(ctx)
	if err := errors.Join(infoError, listError); err != nil {
		return err
	}
	result.InodeCount, result.PartitionCount = info.InodeCount, info.PartitionCount
	for _, server := range list.Servers {
		var usage pb.ProcessUsage
		if err := s.pool.Call(ctx, server.Address, rpc.Method(pb.Method_METHOD_GET_USAGE), &pb.Empty{}, &usage); err != nil {
			return fmt.Errorf("get the usage of server %q: %w", server.Name, err)
		}
		result.ResidentBytes += usage.ResidentBytes
		result.DiskBytes += usage.DiskBytes
	}
	return nil
}
