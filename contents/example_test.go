package contents_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/storage"
)

func Example() {
	ctx := context.Background()
	cluster, err := client.Dial(ctx, client.Config{Managers: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()
	metadata, err := cluster.OpenFileSystem(ctx, "show")
	if err != nil {
		log.Fatal(err)
	}
	// The store is that of the mounts. Its records are readable only with the credentials of root.
	store, err := storage.Open(ctx, cluster, metadata.WithCredentials(client.Credentials{}), storage.Config{DataDirectory: "/mnt/storage"})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close(ctx)
	files := contents.New(metadata, contents.Config{Store: store})
	defer files.Close(ctx)

	if err := files.WriteFile(ctx, "/shot/status", []byte("rendering"), 0o644); err != nil {
		log.Fatal(err)
	}
	data, err := files.ReadFile(ctx, "/shot/status")
	fmt.Println(string(data), err)
}

// Records of different machines never overlap. Close reports whether they were committed.
func ExampleFile_Append() {
	var files *contents.FileSystem // See the example of the package.
	ctx := context.Background()
	file, err := files.OpenFile(ctx, "/shot/render.log", os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		log.Fatal(err)
	}
	if err := errors.Join(file.Append(ctx, []byte("frame 1 done\n")), file.Close(ctx)); err != nil {
		log.Fatal(err)
	}
}
