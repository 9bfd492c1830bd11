package namespace

import (
	"bytes"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// PageBytes is the size at which the rows of a read end. One larger row is still returned.
	PageBytes = 1 << 20
	// maxVisitedRows bounds the time for which a read holds the lock of its cell, to about 1 ms.
	maxVisitedRows = 16 << 10
	// replacedVersionCost is how many rows the search of a version in the history counts as.
	replacedVersionCost = 8
	// maxExcessDeletionCount is the number by which the deletions that a current read has visited may exceed its keys.
	maxExcessDeletionCount = 16
	// A cell keeps the response of each write for retries, so a write returns only this much of its ranges. The caller reads
	// the rest from their snapshots.
	writePageBytes      = 8 << 10
	maxWriteVisitedRows = 256
	// NoRowLimit is the RowLimit of a scan that returns every row.
	NoRowLimit = math.MaxInt64
)

// Scan selects the keys of a range in one snapshot.
type Scan struct {
	Keys     keyspace.Range
	Snapshot Position
	// RowLimit is the number of keys that are returned. The others are only counted.
	RowLimit   int64
	WithValues bool
}

// newRangeScan returns the rows that request needs before its filters, its order and its limit apply.
func newRangeScan(request *pb.RangeRequest, snapshot Position) Scan {
	scan := Scan{
		Keys: ConvertRange(request.Key, request.RangeEnd), Snapshot: snapshot, RowLimit: NoRowLimit,
		WithValues: !request.KeysOnly || request.SortTarget == pb.RangeRequest_VALUE,
	}
	if request.Revision > 0 {
		scan.Snapshot = Position{Revision: request.Revision + 1}
	}
	switch {
	case request.CountOnly:
		scan.RowLimit = 0
	case request.Limit > 0 && request.Limit < NoRowLimit && !needsAllRows(request):
		// The further row shows whether there are more.
		scan.RowLimit = request.Limit + 1
	}
	return scan
}

// needsAllRows reports whether the limit of request applies after a filter or a sort. As in etcd, a sort target without a
// sort order sorts only the rows within the limit.
func needsAllRows(request *pb.RangeRequest) bool {
	isAscendingByKey := request.SortTarget == pb.RangeRequest_KEY && request.SortOrder == pb.RangeRequest_ASCEND
	return HasFilters(request) || request.SortOrder != pb.RangeRequest_NONE && !isAscendingByKey
}

// HasFilters reports whether request selects rows by their revisions.
func HasFilters(request *pb.RangeRequest) bool {
	return request.MinModRevision|request.MaxModRevision|request.MinCreateRevision|request.MaxCreateRevision != 0
}

func (s *Scan) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, s.Keys.Start), s.Keys.End)
	return codec.AppendBool(codec.AppendInt(s.Snapshot.appendTo(buffer), s.RowLimit), s.WithValues)
}

func readScan(reader *codec.Reader) Scan {
	return Scan{
		Keys:     keyspace.Range{Start: reader.ReadBytes(), End: reader.ReadBytes()},
		Snapshot: readPosition(reader), RowLimit: reader.ReadInt(), WithValues: reader.ReadBool(),
	}
}

// Page is the start of a Scan.
type Page struct {
	// KeyCount counts the keys that the page covers, with those beyond the RowLimit.
	KeyCount int64
	// Remainder continues the scan with KindScan, or is nil.
	Remainder *Scan

	rowCount    int
	encodedRows []byte
}

// DecodeRows returns the rows of p, which alias the response.
func (p *Page) DecodeRows() []*mvccpb.KeyValue {
	block := make([]mvccpb.KeyValue, p.rowCount)
	rows := make([]*mvccpb.KeyValue, p.rowCount)
	reader := codec.NewReader(p.encodedRows)
	for index := range rows {
		rows[index] = &block[index]
		readKeyValue(reader, rows[index])
	}
	return rows
}

func (p *Page) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendInt(buffer, p.KeyCount), uint64(p.rowCount))
	buffer = codec.AppendBool(codec.AppendBytes(buffer, p.encodedRows), p.Remainder != nil)
	if p.Remainder != nil {
		buffer = p.Remainder.appendTo(buffer)
	}
	return buffer
}

func readPage(reader *codec.Reader) Page {
	page := Page{KeyCount: reader.ReadInt(), rowCount: reader.ReadCount(), encodedRows: reader.ReadBytes()}
	if reader.ReadBool() {
		page.Remainder = new(readScan(reader))
	}
	return page
}

// budget is what all pages of one request may use together.
type budget struct {
	visitedCount, maxVisitedCount int
	usedBytes, maxBytes           int
	// comparedCount counts against maxComparedKeyCount.
	comparedCount int
	// isRead admits a first row of any size, so that each read makes progress, and permits view.countKeys. The pages of
	// a write are stored results, so they must stay the same in every release.
	isRead bool
}

func (b *budget) takeBytes(byteCount int) bool {
	if b.usedBytes+byteCount > b.maxBytes && (b.usedBytes > 0 || !b.isRead) {
		return false
	}
	b.usedBytes += byteCount
	return true
}

// scanPage reads scan until its end, or that of the budget. The page does not alias the cell.
func (v *view) scanPage(scan Scan) (page Page) {
	startIndex := len(v.encodedRows)
	mayCount := v.isRead && !scan.Keys.IsSingleKey()
	// Many ranges can share the budget, and their remainders must not each add a stored key to the response.
	keepsStart := v.hasCorrectedRules
	visitVersion := func(key []byte, current version) (hasMore bool) {
		if mayCount && scan.RowLimit == 0 {
			mayCount = false
			if keyCount, isCounted := v.countKeys(keyspace.Range{Start: key, End: scan.Keys.End}, scan.Snapshot); isCounted {
				page.KeyCount += keyCount
				return false
			}
		}
		if v.visitedCount >= v.maxVisitedCount || !v.addToPage(&page, &scan, key, current) {
			page.Remainder = new(scan)
			if !keepsStart {
				page.Remainder.Keys.Start = bytes.Clone(key)
			}
			return false
		}
		keepsStart = false
		return true
	}
	// The current snapshot needs no deletions. Skipping them takes one more search for each key, so a read does that only
	// once they are the majority.
	maySkipDeletions := v.isRead && !v.isPending() && !scan.Snapshot.isBefore(v.getCurrentSnapshot())
	excessCount := 0
	for key, current := range v.scanCurrentVersions(scan.Keys) {
		if current.exists() {
			excessCount--
		} else if excessCount++; maySkipDeletions && excessCount > maxExcessDeletionCount {
			v.scanExistingVersions(keyspace.Range{Start: key, End: scan.Keys.End})(visitVersion)
			break
		}
		if !visitVersion(key, current) {
			break
		}
	}
	page.encodedRows = v.encodedRows[startIndex:]
	return page
}

// addToPage returns false if the budget has no room for key.
func (v *view) addToPage(page *Page, scan *Scan, key []byte, current version) bool {
	v.visitedCount++
	if !current.position.isBefore(scan.Snapshot) {
		v.visitedCount += replacedVersionCost
	}
	selected := v.selectVersion(key, current, scan.Snapshot)
	if !selected.exists() {
		return true
	}
	if scan.RowLimit > 0 {
		if scan.WithValues {
			v.loadValue(key, &selected)
		} else {
			selected.value = nil
		}
		if scan.WithValues && selected.isDiscarded || !v.takeBytes(int(measureRow(key, selected.value))) {
			return false
		}
		v.encodedRows = selected.appendKeyValue(v.encodedRows, key)
		page.rowCount++
		scan.RowLimit--
	}
	page.KeyCount++
	return true
}
