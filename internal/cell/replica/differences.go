package replica

import (
	"bytes"
	"cmp"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/history"
)

// DiffOptions make a PageRequest return the differences from another position to its own.
type DiffOptions struct {
	// FromPosition may be above or below PageRequest.Position.
	FromPosition int64
	// Writers, unless it is empty, selects the keys that one of these principals has written between the positions.
	Writers []uint32
	// CurrentPosition, unless it is 0, sets Difference.IsWrittenLater, for the writes through that position at least.
	CurrentPosition int64
}

// checkDiffRequest is the part of checkPageRequest that concerns request.Diff.
func (r *replica) checkDiffRequest(request PageRequest, owned keyspace.Range) error {
	floor := r.manager.GetRetention().GetFloor(owned.Intersect(request.Range))
	if len(request.Diff.Writers) > 0 && request.GetLowestPosition() < floor {
		return r.newExpiredError(&request)
	}
	if request.GetRequiredPosition() > r.position.Load() {
		return ErrNotApplied
	}
	request.Position = request.Diff.FromPosition
	request.Diff = nil
	return r.checkPageRequest(&request)
}

// differenceReader builds one page of differences.
type differenceReader struct {
	request *PageRequest
	page    Page
	rows    cell.RowBuffer
	// The page ends once it holds pageBytes, or once it has examined maxExaminedBytes.
	pageBytes, maxExaminedBytes int
	heldBytes, examinedBytes    int
	keyCount                    int
	isFull                      bool
	// These describe the versions of the current key.
	hasSelectedWriter, hasOtherWriter bool
}

func readDifferences(view *history.View, request *PageRequest, pageBytes, maxExaminedBytes int) (*Page, error) {
	reader := &differenceReader{request: request, pageBytes: pageBytes, maxExaminedBytes: maxExaminedBytes}
	comparison := history.Comparison{
		Keys:     request.Range,
		Low:      request.GetLowestPosition(),
		High:     max(request.Diff.FromPosition, request.Position),
		VisitKey: reader.visitKey,
	}
	if len(request.Diff.Writers) > 0 {
		comparison.VisitVersion = reader.visitVersion
	}
	err := view.ComparePositions(comparison)
	if err == nil && request.Diff.CurrentPosition != 0 {
		err = markLaterWrites(view, reader.page.Differences, request.Diff.FromPosition)
	}
	reader.page.CostBytes = max(reader.heldBytes, reader.examinedBytes/digestPageFactor)
	return &reader.page, err
}

// markLaterWrites marks the keys that are absent at position, and have or may have a later version. A revert would
// otherwise undo their second deletion. A restoring write checks the time after DiffOptions.CurrentPosition itself.
func markLaterWrites(view *history.View, differences []*cutlinev1.Difference, position int64) error {
	isPresent := func(difference *cutlinev1.Difference) bool { return difference.Previous != nil }
	absent := slices.DeleteFunc(slices.Clone(differences), isPresent)
	keys := make([][]byte, len(absent))
	for index, difference := range absent {
		keys[index] = difference.Key
	}
	return view.SearchWrites(keys, position, func(index int, result history.WriteSearchResult) {
		absent[index].IsWrittenLater = result == history.KeyWritten
		absent[index].IsHistoryExpired = result == history.KeyHistoryExpired
	})
}

// visitVersion attributes a restored row to the principal of the restore, and an expiry to nobody.
func (r *differenceReader) visitVersion(version *record.Record) {
	r.examinedBytes += cell.GetRowBytes(version)
	switch {
	case version.Expired:
	case slices.Contains(r.request.Diff.Writers, cmp.Or(version.RestoredBy, version.Principal)):
		r.hasSelectedWriter = true
		// Below directory.FeatureLevelRestoredClusters, a restore records only the original writer.
		r.hasOtherWriter = r.hasOtherWriter || version.SourceRevision != 0 && version.RestoredBy == 0
	default:
		r.hasOtherWriter = true
	}
}

func (r *differenceReader) visitKey(key []byte, previous, row *record.Record) bool {
	if r.isFull {
		r.page.NextKey = bytes.Clone(key)
		return false
	}
	if r.request.Diff.FromPosition > r.request.Position {
		previous, row = row, previous
	}
	r.examinedBytes += len(key)
	previous = r.examineRecord(previous)
	row = r.examineRecord(row)
	if (r.hasSelectedWriter || len(r.request.Diff.Writers) == 0) && !record.HaveSameContent(previous, row) {
		r.heldBytes += len(key)
		r.page.Differences = append(r.page.Differences, &cutlinev1.Difference{
			Key: bytes.Clone(key), Previous: r.copyRow(previous), Row: r.copyRow(row), HasOtherWriter: r.hasOtherWriter,
		})
	}
	r.hasSelectedWriter = false
	r.hasOtherWriter = false
	r.keyCount++
	r.isFull = r.heldBytes >= r.pageBytes || r.examinedBytes >= r.maxExaminedBytes || r.keyCount == r.request.MaxRowCount
	return true
}

// examineRecord counts live, which may be nil, and returns it unless it is the record of a lease.
func (r *differenceReader) examineRecord(live *record.Record) *record.Record {
	if live == nil {
		return nil
	}
	r.examinedBytes += cell.GetRowBytes(live)
	if live.Expiry.IsLeaseRecord() {
		return nil
	}
	return live
}

func (r *differenceReader) copyRow(live *record.Record) *cutlinev1.Row {
	if live == nil {
		return nil
	}
	keyless := *live
	keyless.Key = nil
	r.heldBytes += cell.GetRowBytes(&keyless)
	return r.request.addRow(&r.rows, &keyless)
}
