package reader

import (
	"bytes"
	"context"
	"slices"
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/history"
)

const (
	// A scan reads up to pieceWindow pieces at once, each of which queues up to queuedPageCount pages of pageBytes.
	pieceWindow     = 4
	queuedPageCount = 8
	pageBytes       = 256 << 10
	// reversedBytes is the size of the rows that a descending scan reverses at once.
	reversedBytes = 16 << 20
)

var pagePool = sync.Pool{New: func() any { return new(cell.RowBuffer) }}

// scan is one read of the rows of a snapshot.
type scan struct {
	reader  *Reader
	request *cutlinev1.ScanRequest
	// indexes, if set, supplies the readers of gets.
	indexes *indexCache
}

// Scan passes the rows of request to visit, until that returns false. A row is valid only during the call. Unless
// isLimited, it first checks that all tables exist. A block with a wrong checksum can still fail it after some rows.
func (r *Reader) Scan(
	ctx context.Context, request *cutlinev1.ScanRequest, order keyspace.Order, isLimited bool, visit func(*cutlinev1.Row) bool,
) error {
	pieces, err := r.findSnapshotPieces(ctx, apimodel.ConvertRange(request.Range), request.Snapshot)
	if err == nil && !isLimited {
		err = r.probeTables(ctx, pieces)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := scan{reader: r, request: request}
	if order == keyspace.Descending {
		return s.readDescending(ctx, pieces, visit)
	}
	return s.readAscending(ctx, pieces, visit)
}

// pageQueue carries the rows of one piece. err is set before pages is closed.
type pageQueue struct {
	pages chan *cell.RowBuffer
	err   error
}

func (s scan) readAscending(ctx context.Context, pieces []piece, visit func(*cutlinev1.Row) bool) error {
	var queues []*pageQueue
	for index := range pieces {
		for len(queues) < min(index+pieceWindow, len(pieces)) {
			queue := &pageQueue{pages: make(chan *cell.RowBuffer, queuedPageCount)}
			go s.fillQueue(ctx, &pieces[len(queues)], queue)
			queues = append(queues, queue)
		}
		for page := range queues[index].pages {
			for _, row := range s.listRows(page, &pieces[index]) {
				if !visit(row) {
					return nil
				}
			}
			page.Reset()
			pagePool.Put(page)
		}
		if err := queues[index].err; err != nil {
			return err
		}
	}
	return nil
}

func (s scan) fillQueue(ctx context.Context, source *piece, queue *pageQueue) {
	defer close(queue.pages)
	page, heldBytes := pagePool.Get().(*cell.RowBuffer), 0
	sendPage := func() bool {
		select {
		case queue.pages <- page:
			page, heldBytes = pagePool.Get().(*cell.RowBuffer), 0
		case <-ctx.Done():
			queue.err = ctx.Err()
		}
		return queue.err == nil
	}
	err := s.visitRecords(ctx, source, func(row *record.Record) bool {
		s.addRow(page, source, row)
		heldBytes += cell.GetRowBytes(row)
		return heldBytes < pageBytes || sendPage()
	})
	if err != nil {
		queue.err = err
	} else if queue.err == nil {
		sendPage()
	}
}

// readDescending reads each piece twice: to divide it into parts of reversedBytes, and to reverse each part.
func (s scan) readDescending(ctx context.Context, pieces []piece, visit func(*cutlinev1.Row) bool) error {
	var page cell.RowBuffer
	for _, whole := range slices.Backward(pieces) {
		var boundaries [][]byte
		partBytes := 0
		err := s.visitRecords(ctx, &whole, func(row *record.Record) bool {
			if partBytes += cell.GetRowBytes(row); partBytes > reversedBytes {
				boundaries, partBytes = append(boundaries, bytes.Clone(row.Key)), cell.GetRowBytes(row)
			}
			return true
		})
		if err != nil {
			return err
		}
		for _, keys := range slices.Backward(whole.Keys.Divide(boundaries)) {
			part := whole
			part.Chain = whole.NarrowTo(keys)
			page.Reset()
			if err := s.visitRecords(ctx, &part, func(row *record.Record) bool { s.addRow(&page, &part, row); return true }); err != nil {
				return err
			}
			for _, row := range slices.Backward(s.listRows(&page, &part)) {
				if !visit(row) {
					return nil
				}
			}
		}
	}
	return nil
}

// visitRecords passes the live records of source to visit in key order, until that returns false.
func (s scan) visitRecords(ctx context.Context, source *piece, visit func(*record.Record) bool) (err error) {
	var readers []*history.ExportedReader
	if source.Keys.IsSingleKey() {
		readers = s.indexes.listReaders(ctx, source)
	} else {
		readers, err = source.openTables(ctx, -1)
	}
	if err == nil {
		err = history.ReadExportedRows(readers, source.Keys, source.position, func(row *record.Record) bool {
			return row.Expiry.IsLeaseRecord() && !s.request.IncludesLeases || visit(row)
		})
	}
	return s.reader.checkExpiry(ctx, source, err)
}

func (s scan) addRow(page *cell.RowBuffer, source *piece, row *record.Record) {
	added := page.AddRow(row)
	added.Principal = row.Principal
	if s.request.CurrentDeadlines && added.ExpiresAt != 0 {
		added.ExpiresAt = row.Expiry.Basis + source.SkippedTime
	}
}

func (s scan) listRows(page *cell.RowBuffer, source *piece) []*cutlinev1.Row {
	if s.request.IncludesLeases {
		return apimodel.ReplaceLeaseRecords(page.ListRows(), source.position)
	}
	return page.ListRows()
}

// Get returns the row of key in snapshot, which is nil if the key is absent, and the position of the key.
func (r *Reader) Get(ctx context.Context, key []byte, snapshot *cutlinev1.Snapshot) (*cutlinev1.GetResponse, error) {
	return scan{reader: r, request: new(cutlinev1.ScanRequest)}.getRow(ctx, key, snapshot)
}

func (s scan) getRow(ctx context.Context, key []byte, snapshot *cutlinev1.Snapshot) (*cutlinev1.GetResponse, error) {
	pieces, err := s.reader.findSnapshotPieces(ctx, keyspace.NewKeyRange(key), snapshot)
	if err != nil {
		return nil, err
	}
	response := &cutlinev1.GetResponse{Revision: pieces[0].position}
	return response, s.visitRecords(ctx, &pieces[0], func(row *record.Record) bool {
		var page cell.RowBuffer
		s.addRow(&page, &pieces[0], row)
		response.Row = page.ListRows()[0]
		return false
	})
}

// GetKeyLease returns the lease that key has in snapshot. In a cut, the cell of the lease may be before the grant or
// after the removal, but the lease existed at the position of key.
func (r *Reader) GetKeyLease(ctx context.Context, key []byte, snapshot *cutlinev1.Snapshot) (*cutlinev1.LeaseDefinition, error) {
	leases := scan{reader: r, request: &cutlinev1.ScanRequest{IncludesLeases: true, CurrentDeadlines: true}, indexes: &r.indexes}
	leased, err := leases.getRow(ctx, key, snapshot)
	if err != nil {
		return nil, err
	}
	id := leased.Row.GetLease()
	for _, candidate := range []*cutlinev1.Snapshot{snapshot, {Selector: &cutlinev1.Snapshot_AsOf{AsOf: leased.Revision}}} {
		found, err := leases.getRow(ctx, lease.BuildKey(id), candidate)
		switch {
		case err == nil && id != 0 && found.Row.GetLease() == id:
			return apimodel.DefineLease(found.Row, leased.Revision), nil
		case err != nil && r.ClassifyError(err).Code != codeExpired:
			return nil, err
		}
	}
	return nil, cutlinev1.NewLeaseNotFoundError(id)
}
