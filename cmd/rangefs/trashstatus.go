package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// shortenedTrashDocument describes a file system whose trash is complete for less than its retention.
type shortenedTrashDocument struct {
	FileSystem       string `json:"file_system"`
	KeptSeconds      uint64 `json:"kept_seconds"`
	RetentionSeconds uint64 `json:"retention_seconds"`
	// Server is the one of those that report it whose trash is nearest to its budget.
	Server           string `json:"server"`
	TrashBudgetBytes uint64 `json:"trash_budget_bytes"`
}

func buildShortenedTrashDocuments(servers []*pb.ServerInfo) []shortenedTrashDocument {
	shortest := map[string]shortenedTrashDocument{}
	getRoom := func(server *pb.ServerInfo) int64 {
		return int64(server.Memory.GetTrashBudgetBytes() - server.Memory.GetTrashBytes())
	}
	for _, server := range slices.SortedStableFunc(slices.Values(servers), func(a, b *pb.ServerInfo) int { return cmp.Compare(getRoom(a), getRoom(b)) }) {
		for _, trash := range server.Memory.GetShortenedTrashes() {
			document, found := shortest[trash.FileSystem]
			if !found {
				document = shortenedTrashDocument{trash.FileSystem, trash.KeptSeconds, trash.RetentionSeconds, server.Name, server.Memory.TrashBudgetBytes}
			}
			document.KeptSeconds = min(document.KeptSeconds, trash.KeptSeconds)
			shortest[trash.FileSystem] = document
		}
	}
	documents := []shortenedTrashDocument{}
	for _, name := range slices.Sorted(maps.Keys(shortest)) {
		documents = append(documents, shortest[name])
	}
	return documents
}

func formatShortenedTrashes(documents []shortenedTrashDocument) string {
	var text strings.Builder
	for _, trash := range documents {
		fmt.Fprintf(&text, "Trash:         %s keeps the last %s instead of %s, for lack of memory on %s\n", escapeMessage(trash.FileSystem),
			time.Duration(trash.KeptSeconds)*time.Second, time.Duration(trash.RetentionSeconds)*time.Second, escapeMessage(trash.Server))
	}
	return text.String()
}
