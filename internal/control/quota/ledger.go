package quota

import (
	"cmp"
	"maps"
	"time"

	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// A size counts for as long as the directory has its cell, and for at least sizeLifetime after its last report.
	sizeLifetime = time.Minute
	// maxCurrentAge exceeds a round in which one accountant does not answer.
	maxCurrentAge = 2 * callTimeout
)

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

// coverage tells what an accountant knows of the cells of a prefix. The values are part of the peer protocol.
type coverage uint64

const (
	// coverageCurrent means that each size is at most maxCurrentAge old.
	coverageCurrent coverage = iota
	// coverageStale means that some size is older, as behind a broken link.
	coverageStale
	// coveragePartial means that some cell has never reported, so the total is only a lower bound.
	coveragePartial
)

// total is the answer of an accountant for one prefix.
type total struct {
	sizeBytes int64
	coverage  coverage
}

// isBetterThan prefers the better coverage, and then the higher size.
func (t total) isBetterThan(other total) bool {
	return cmp.Or(cmp.Compare(other.coverage, t.coverage), cmp.Compare(t.sizeBytes, other.sizeBytes)) > 0
}

// encodeTotals puts the coverages after all sizes, where release 0.4 ignores them.
func encodeTotals(totals []total) (response []byte) {
	for _, answered := range totals {
		response = codec.AppendInt(response, answered.sizeBytes)
	}
	for _, answered := range totals {
		response = codec.AppendUint(response, uint64(answered.coverage))
	}
	return response
}

// decodeTotals returns nil unless response has totalCount sizes. Those of release 0.4 get coverageCurrent.
func decodeTotals(response []byte, totalCount int) []total {
	reader, totals := codec.NewReader(response), make([]total, totalCount)
	for index := range totals {
		totals[index].sizeBytes = reader.ReadInt()
	}
	for index := 0; index < totalCount && reader.HasMore(); index++ {
		totals[index].coverage = coverage(reader.ReadUint())
	}
	if reader.Err() != nil {
		return nil
	}
	return totals
}

type reportedSize struct {
	sizeBytes  int64
	reportedAt time.Duration
}

// account holds the reported sizes of the cells of one prefix.
type account struct {
	sizes       map[directory.GroupID]reportedSize
	requestedAt time.Duration
}

// ledger holds the account of each prefix.
type ledger struct {
	accounts map[string]*account
}

// addReports stores the reports in request, and returns the total of the prefix of each.
func (l *ledger) addReports(request []byte, cluster *directory.Directory, now time.Duration) (response []byte, _ error) {
	var totals []total
	reader := codec.NewReader(request)
	for reader.HasMore() {
		prefix := reader.ReadBytes()
		updated := l.accounts[string(prefix)]
		if updated == nil || updated.isAbandoned(now) {
			updated = &account{sizes: make(map[directory.GroupID]reportedSize)}
			l.accounts[string(prefix)] = updated
		}
		updated.requestedAt = now
		for range reader.ReadCount() {
			cell := directory.GroupID(reader.ReadUint())
			updated.sizes[cell] = reportedSize{sizeBytes: reader.ReadInt(), reportedAt: now}
		}
		totals = append(totals, updated.computeTotal(cluster, keyspace.NewPrefixRange(prefix), now))
	}
	return encodeTotals(totals), reader.Err()
}

// computeTotal sums the sizes of the cells within keys, including those that cluster lacks, such as a new child.
func (a *account) computeTotal(cluster *directory.Directory, keys keyspace.Range, now time.Duration) total {
	sum := total{coverage: coverageCurrent}
	for _, reported := range a.sizes {
		if now-reported.reportedAt <= sizeLifetime {
			sum.sizeBytes += reported.sizeBytes
		}
	}
	for index := cluster.FindCellIndex(keys.Start); index < len(cluster.Cells) && keys.Overlaps(cluster.Cells[index].Range); index++ {
		reported, isKnown := a.sizes[cluster.Cells[index].ID]
		switch age := now - reported.reportedAt; {
		case !keys.Includes(cluster.Cells[index].Range):
		case !isKnown:
			sum.coverage = coveragePartial
		case age > sizeLifetime:
			sum.sizeBytes += reported.sizeBytes
			fallthrough
		case age > maxCurrentAge:
			sum.coverage = max(sum.coverage, coverageStale)
		}
	}
	return sum
}

// isAbandoned reports whether the prefix has lost its quota, or has other accountants.
func (a *account) isAbandoned(now time.Duration) bool { return now-a.requestedAt > sizeLifetime }

// removeMergedCells drops the sizes of absorbed cells, whose rows another cell reports.
func (l *ledger) removeMergedCells(merged []directory.MergedCell) {
	for _, stored := range l.accounts {
		for _, cell := range merged {
			delete(stored.sizes, cell.ID)
		}
	}
}

func (l *ledger) removeAbandonedAccounts(now time.Duration) {
	maps.DeleteFunc(l.accounts, func(_ string, stored *account) bool { return stored.isAbandoned(now) })
}
