package client_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
)

// A render node publishes a frame under its final name in one atomic step.
func Example() {
	ctx := context.Background()
	connection, err := client.Dial(ctx, client.Config{Managers: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	defer connection.Close()
	show, err := connection.OpenFileSystem(ctx, "show")
	if err != nil {
		log.Fatal(err)
	}
	if _, err := show.MkdirAll(ctx, "/shots/010/beauty", 0o755); err != nil {
		log.Fatal(err)
	}
	if _, err := show.Create(ctx, "/shots/010/beauty/.0001.tmp", 0o644); err != nil {
		log.Fatal(err)
	}
	if err := show.Rename(ctx, "/shots/010/beauty/.0001.tmp", "/shots/010/beauty/0001.exr"); err != nil {
		log.Fatal(err)
	}
}

// The remaining examples use a file system from Client.OpenFileSystem.
var show *client.FileSystem

func ExampleFileSystem_Create() {
	_, err := show.Create(context.Background(), "/shots/010/lock", 0o644)
	switch {
	case err == nil:
		fmt.Println("created")
	case errors.Is(err, syscall.EEXIST):
		fmt.Println("another client created it first")
	case errors.Is(err, client.ErrUnavailable):
		fmt.Println("not created; safe to repeat")
	case errors.Is(err, client.ErrUnknownOutcome):
		fmt.Println("it may be created, now or shortly")
	default:
		log.Fatal(err)
	}
}

func ExampleFileSystem_List() {
	for entry, err := range show.List(context.Background(), "/shots/010/beauty", client.ListOptions{}) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%q %d\n", entry.Name(), entry.Attributes.Size)
	}
}

func ExampleFileSystem_CreateBatch() {
	requests := make([]client.CreateRequest, 1000)
	for index := range requests {
		requests[index] = client.CreateRequest{Path: fmt.Sprintf("shots/010/beauty/%04d.exr", index), Node: client.Node{Mode: 0o644}}
	}
	for _, result := range show.CreateBatch(context.Background(), client.RootInode, requests) {
		if result.Err != nil {
			log.Print(result.Err)
		}
	}
}

func ExampleFileSystem_FS() {
	frames, err := fs.Glob(show.FS(context.Background()), "shots/*/beauty/*.exr")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(len(frames))
}
