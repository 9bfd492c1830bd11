package grpcapi

import (
	"context"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/record"
)

func (s *storeService) Scan(request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
	sender := s.newPageSender(stream, request)
	return s.readPages(stream.Context(), request, false, func(page *replica.Page, snapshot *cutlinev1.Snapshot) error {
		defer page.ReleaseRows() // Send encodes the rows before it returns.
		heartbeat := &cutlinev1.ScanResponse{NextKey: sender.nextKey, Snapshot: snapshot}
		return sender.sendPage(&cutlinev1.ScanResponse{Rows: page.Rows, NextKey: page.NextKey, Snapshot: snapshot}, heartbeat, 0)
	})
}

func (s *storeService) Digest(request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.DigestResponse]) error {
	var digest record.Digest
	var rowCount uint64
	sender := s.newPageSender(stream, request)
	return s.readPages(stream.Context(), request, true, func(page *replica.Page, snapshot *cutlinev1.Snapshot) error {
		heartbeat := &cutlinev1.DigestResponse{Digest: digest.GetBytes(), RowCount: rowCount, NextKey: sender.nextKey, Snapshot: snapshot}
		digest.Merge(page.Digest)
		rowCount += page.RowCount
		response := &cutlinev1.DigestResponse{Digest: digest.GetBytes(), RowCount: rowCount, NextKey: page.NextKey, Snapshot: snapshot}
		return sender.sendPage(response, heartbeat, cutlinev1.PageBytes)
	})
}

// readPages passes each page of request to sendPage, whose blocking paces the scan.
func (s *storeService) readPages(
	ctx context.Context, request *cutlinev1.ScanRequest, digestOnly bool, sendPage func(*replica.Page, *cutlinev1.Snapshot) error,
) error {
	scan, err := awaitRead(ctx, s.server, func(backend *storeBackend, done func(pageReader, error)) {
		setScanHeader(ctx, backend, request)
		backend.openScan(request, digestOnly, done)
	})
	if err != nil {
		return err
	}
	if opened, isScan := scan.(*gateway.Scan); isScan && request.CurrentDeadlines {
		opened.UseCurrentDeadlines()
	}
	position := strconv.FormatInt(scan.GetHighestPosition(), 10)
	_ = grpc.SetHeader(ctx, metadata.Pairs(cutlinev1.PositionHeader, position)) // It fails only if the stream has ended.
	s.server.openScans.Store(scan, nil)
	defer s.server.openScans.Delete(scan)
	for {
		page, err := awaitRead(ctx, s.server, func(_ *storeBackend, done func(*replica.Page, error)) { scan.ReadNext(done) })
		if err != nil {
			return err
		}
		if err := sendPage(page, scan.GetSnapshot()); err != nil || len(page.NextKey) == 0 {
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
func setScanHeader(ctx context.Context, backend *storeBackend, request *cutlinev1.ScanRequest) {
	if backend.cells == nil {
		return
	}
	clusterID, isRelayed := backend.cells.DescribeScan(apimodel.ConvertRange(request.Range), request.Replica)
	header := metadata.Pairs(cutlinev1.ClusterIDHeader, clusterID)
	if isRelayed {
		header.Set(cutlinev1.RelayHeader, "true")
	}
	_ = grpc.SetHeader(ctx, header) // It fails only if the stream has ended.
}
