package quota

import (
	"time"

	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A size counts for sizeLifetime after its last report, which outlasts an election or a restart of its cell.
const sizeLifetime = time.Minute

// report holds the sizes of the cells of prefix that one node leads.
type report struct {
	prefix string
	cells  []replica.CellSize
}

func (r *report) appendTo(request []byte) []byte {
	request = codec.AppendUint(codec.AppendBytes(request, []byte(r.prefix)), uint64(len(r.cells)))
	for _, cell := range r.cells {
		request = codec.AppendInt(codec.AppendUint(request, uint64(cell.ID)), cell.SizeBytes)
	}
	return request
}

type reportedSize struct {
	sizeBytes  int64
	reportedAt time.Duration
}

// ledger holds the reported sizes of the cells of each prefix.
type ledger struct {
	sizes map[string]map[directory.GroupID]reportedSize
}

// addReports stores the reports in request, and returns the total size of the prefix of each.
func (l *ledger) addReports(request []byte, now time.Duration) (response []byte, _ error) {
	reader := codec.NewReader(request)
	for reader.HasMore() {
		prefix := string(reader.ReadBytes())
		if l.sizes[prefix] == nil {
			l.sizes[prefix] = make(map[directory.GroupID]reportedSize)
		}
		sizes := l.sizes[prefix]
		for range reader.ReadCount() {
			cell := directory.GroupID(reader.ReadUint())
			sizes[cell] = reportedSize{sizeBytes: reader.ReadInt(), reportedAt: now}
		}
		var totalBytes int64
		for _, reported := range sizes {
			totalBytes += reported.sizeBytes
		}
		response = codec.AppendInt(response, totalBytes)
	}
	return response, reader.Err()
}

// removeMergedCells drops the sizes of absorbed cells, whose rows another cell reports.
func (l *ledger) removeMergedCells(merged []directory.MergedCell) {
	for _, sizes := range l.sizes {
		for _, cell := range merged {
			delete(sizes, cell.ID)
		}
	}
}

func (l *ledger) expireSizes(now time.Duration) {
	for prefix, sizes := range l.sizes {
		for cell, reported := range sizes {
			if now-reported.reportedAt > sizeLifetime {
				delete(sizes, cell)
			}
		}
		if len(sizes) == 0 {
			delete(l.sizes, prefix)
		}
	}
}
