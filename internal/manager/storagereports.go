package manager

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// storageFailureLifetime ends the report of a client that has stopped.
	storageFailureLifetime = 5 * admin.StorageReportInterval
	// maxStorageFailures bounds the reports of all file systems, and maxReportedTextLength the characters of each text in one.
	maxStorageFailures, maxReportedTextLength = 256, 300
)

type storageClient struct{ fileSystem, client string }

type storageFailure struct {
	report     *pb.StorageReport
	receivedAt time.Duration
}

// storageFailures holds the clients that have reported that they cannot use their storage.
type storageFailures map[storageClient]storageFailure

func (m *manager) recordStorageReport(_ context.Context, peer *rpc.Peer, report *pb.StorageReport) (*pb.Empty, error) {
	return &pb.Empty{}, m.withFileSystem(peer, report.FileSystem, func(c *controller, _ *fileSystem) error {
		c.storageFailures.recordReport(report, c.clock.Now())
		return nil
	})
}

// sanitizeText makes the text of a client safe for a terminal.
func sanitizeText(text string) string {
	characters := slices.DeleteFunc([]rune(text[:min(len(text), 4*maxReportedTextLength)]), func(character rune) bool { return !unicode.IsPrint(character) })
	return string(characters[:min(len(characters), maxReportedTextLength)])
}

func (f *storageFailures) recordReport(report *pb.StorageReport, now time.Duration) {
	if *f == nil {
		*f = storageFailures{}
	}
	key := storageClient{strings.Clone(report.FileSystem), sanitizeText(report.Client)}
	delete(*f, key)
	if f.removeExpired(now); report.Error != "" && len(*f) < maxStorageFailures {
		(*f)[key] = storageFailure{&pb.StorageReport{FileSystem: key.fileSystem, Client: key.client, Error: sanitizeText(report.Error)}, now}
	}
}

func (f *storageFailures) removeExpired(now time.Duration) {
	maps.DeleteFunc(*f, func(_ storageClient, failure storageFailure) bool {
		return now-failure.receivedAt > storageFailureLifetime
	})
}

func (f *storageFailures) listReports(now time.Duration) (reports []*pb.StorageReport) {
	f.removeExpired(now)
	for _, failure := range *f {
		reports = append(reports, failure.report)
	}
	slices.SortFunc(reports, func(first, second *pb.StorageReport) int {
		return cmp.Or(cmp.Compare(first.FileSystem, second.FileSystem), cmp.Compare(first.Client, second.Client))
	})
	return reports
}
