package grpcapi

import (
	"context"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

func (s *storeService) Scan(request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
	if request.IncludesLeases && !s.server.getCaller(stream.Context()).GetRights().HasRange(access.Read, keyspace.Range{}) {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "includes_leases needs the read grant for all keys")
	}
	scan, err := s.openScan(stream.Context(), request, false)
	if err != nil {
		return err
	}
	if opened, isScan := scan.(*gateway.Scan); isScan && request.CurrentDeadlines {
		opened.UseCurrentDeadlines(request.EstimatesOutage)
		if request.IncludesLeases {
			opened.DefineLeases()
		}
	}
	return s.server.sendRows(scan, s.server.newPageSender(stream, request.Range, keyspace.Ascending))
}

func (s *Server) sendRows(scan pageReader, sender *pageSender) error {
	snapshot := scan.GetSnapshot()
	return s.readPages(sender.stream.Context(), scan, func(page *replica.Page) error {
		defer page.ReleaseRows() // Send encodes the rows before it returns.
		heartbeat := &cutlinev1.ScanResponse{NextKey: sender.nextKey, Snapshot: snapshot}
		response := &cutlinev1.ScanResponse{Rows: page.Rows, NextKey: page.NextKey, Snapshot: snapshot}
		return sender.sendPage(response, heartbeat, 0)
	})
}

func (s *storeService) Digest(request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.DigestResponse]) error {
	scan, err := s.openScan(stream.Context(), request, true)
	if err != nil {
		return err
	}
	var digest record.Digest
	var rowCount uint64
	sender, snapshot := s.server.newPageSender(stream, request.Range, keyspace.Ascending), scan.GetSnapshot()
	return s.server.readPages(stream.Context(), scan, func(page *replica.Page) error {
		heartbeat := &cutlinev1.DigestResponse{Digest: digest.GetBytes(), RowCount: rowCount, NextKey: sender.nextKey, Snapshot: snapshot}
		digest.Merge(page.Digest)
		rowCount += page.RowCount
		response := &cutlinev1.DigestResponse{Digest: digest.GetBytes(), RowCount: rowCount, NextKey: page.NextKey, Snapshot: snapshot}
		return sender.sendPage(response, heartbeat, cutlinev1.PageBytes)
	})
}

func (s *storeService) openScan(
	ctx context.Context, request *cutlinev1.ScanRequest, digestOnly bool,
) (pageReader, error) {
	return openPages(ctx, s.server, request, func(backend *storeBackend, done func(pageReader, error)) {
		backend.openScan(request, digestOnly, done)
	})
}

// pagedRequest is the request of a method that reads snapshots in pages.
type pagedRequest interface {
	GetRange() *cutlinev1.KeyRange
	GetReplica() string
}

// openPages runs openReader, and sets the response headers of request.
func openPages[Reader pageReader](
	ctx context.Context, s *Server, request pagedRequest, openReader backendCall[Reader],
) (Reader, error) {
	scan, err := awaitRead(ctx, s, func(backend *storeBackend, done func(Reader, error)) {
		setScanHeader(ctx, backend, request)
		openReader(backend, done)
	})
	if opened, isScan := any(scan).(*gateway.Scan); isScan && err == nil {
		opened.SetPrincipal(s.getCaller(ctx).GetRights().GetPrincipalID())
	}
	if err == nil {
		position := strconv.FormatInt(scan.GetHighestPosition(), 10)
		// It fails only if the stream has ended.
		_ = grpc.SetHeader(ctx, metadata.Pairs(cutlinev1.PositionHeader, position))
	}
	return scan, err
}

// readPages passes each page of scan to sendPage, whose blocking paces the scan.
func (s *Server) readPages(ctx context.Context, scan pageReader, sendPage func(*replica.Page) error) error {
	s.openScans.Store(scan, nil)
	defer s.openScans.Delete(scan)
	for {
		page, err := awaitRead(ctx, s, func(_ *storeBackend, done func(*replica.Page, error)) { scan.ReadNext(done) })
		if err != nil {
			return err
		}
		if err := sendPage(page); err != nil || len(page.NextKey) == 0 || page.ReachesLimit {
			return err
		}
	}
}

// GetScanPageBytes returns the size of the pages that the scans in progress hold.
func (s *Server) GetScanPageBytes() (totalBytes int64) {
	for scan := range s.openScans.Range {
		totalBytes += int64(scan.(pageReader).GetHeldBytes())
	}
	return totalBytes
}

// setScanHeader tells the client which cluster answers request, and whether Bulk.LocateCells would help it.
func setScanHeader(ctx context.Context, backend *storeBackend, request pagedRequest) {
	if backend.cells == nil {
		return
	}
	clusterID, isRelayed := backend.cells.DescribeScan(apimodel.ConvertRange(request.GetRange()), request.GetReplica())
	header := metadata.Pairs(cutlinev1.ClusterIDHeader, clusterID)
	if isRelayed {
		header.Set(cutlinev1.RelayHeader, "true")
	}
	_ = grpc.SetHeader(ctx, header) // It fails only if the stream has ended.
}
