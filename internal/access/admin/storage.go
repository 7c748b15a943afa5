package admin

import (
	"context"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// StorageReportInterval is the period with which a client repeats the report of a failure.
const StorageReportInterval = 3 * time.Second

// ReportStorage tells the managers that a client cannot use the storage of a file system's contents, or can again.
func (c *Client) ReportStorage(ctx context.Context, report *pb.StorageReport) error {
	return c.Call(ctx, pb.ManagerMethod_MANAGER_METHOD_REPORT_STORAGE, report, new(pb.Empty))
}
