package auditlog

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/root/cutlog"
	"github.com/muralto/cutline/internal/root/state"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// maxScanBytes bounds the time for which one read occupies a worker.
const maxScanBytes = 16 << 20

// View is an immutable snapshot of a whole audit log, for one read on a worker.
type View struct {
	version   *checkpoint.Version
	unwritten []*state.AuditLog
	recent    state.AuditLog
	now       int64
}

// NewView returns the segments of a, followed by the records of current. The caller must release it.
func (a *Archive) NewView(current *state.State) *View {
	return &View{version: a.store.Acquire(), unwritten: a.unwritten, recent: current.Audit, now: current.Time}
}

// Release ends the use of v.
func (v *View) Release() { v.version.Release() }

// ListRecords returns the page that request selects, whose records are all from one segment. After maxScanBytes without
// a match it returns a page for which FindCursor succeeds.
func (v *View) ListRecords(request *cutlinev1.ListAuditRecordsRequest) (*cutlinev1.ListAuditRecordsResponse, error) {
	// The gaps of the state also concern the archived records.
	page := v.recent.ListRecords(request, v.now)
	page.Gaps = append(v.listDamagedFiles(request), page.Gaps...)
	page.Gaps = page.Gaps[:min(len(page.Gaps), cutlinev1.MaxDiagnosticRows)]
	archived, err := v.listArchivedRecords(request)
	if len(archived) > 0 {
		page.Records, page.HasMore = archived, true
	}
	return page, err
}

// FindCursor returns the after_number with which the read of page must be repeated, if page holds that in place of
// records. Such a page must reach no client.
func FindCursor(page *cutlinev1.ListAuditRecordsResponse) (afterNumber uint64, isFound bool) {
	if len(page.GetRecords()) != 1 || page.Records[0].Action != "" {
		return 0, false
	}
	return page.Records[0].Number, true
}

// listDamagedFiles returns a gap for each damaged file that request may match. listArchivedRecords reports a malformed description.
func (v *View) listDamagedFiles(request *cutlinev1.ListAuditRecordsRequest) (gaps []*cutlinev1.AuditGap) {
	_, files := cutlog.SplitFiles(v.version.Manifest.Files)
	for _, file := range files {
		if !isDamaged(file) {
			continue
		}
		if summary, err := decodeSummary(file); err == nil && mayMatchRequest(summary, request) {
			gaps = append(gaps, &cutlinev1.AuditGap{LastNumber: summary.LastNumber, LastTime: summary.LastTime})
		}
	}
	return gaps
}

func (v *View) listArchivedRecords(request *cutlinev1.ListAuditRecordsRequest) ([]*cutlinev1.AuditRecord, error) {
	scannedBytes := int64(0)
	_, files := cutlog.SplitFiles(v.version.Manifest.Files)
	for _, file := range files {
		summary, err := decodeSummary(file)
		if err != nil {
			return nil, err
		}
		if isDamaged(file) || !mayMatchRequest(summary, request) {
			continue
		}
		segment, err := readFile(v.version, file.Number)
		if err != nil {
			return nil, err
		}
		if records := segment.ListRecords(request, v.now).Records; len(records) > 0 {
			return records, nil
		}
		if scannedBytes += file.Size; scannedBytes >= maxScanBytes {
			return []*cutlinev1.AuditRecord{{Number: summary.LastNumber}}, nil
		}
	}
	// A segment that a checkpoint has already listed has had no match above.
	for _, segment := range v.unwritten {
		if records := segment.ListRecords(request, v.now).Records; len(records) > 0 {
			return records, nil
		}
	}
	return nil, nil
}

func mayMatchRequest(summary state.AuditSummary, request *cutlinev1.ListAuditRecordsRequest) bool {
	hasPrincipal := request.Principal == "" || len(summary.Principals) == 0 || slices.Contains(summary.Principals, request.Principal)
	return hasPrincipal && summary.LastNumber > request.AfterNumber && summary.LastTime >= request.Since &&
		(request.Until == 0 || summary.FirstTime < request.Until)
}
