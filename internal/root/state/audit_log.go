package state

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// These values decide the result of Apply, so a change of one needs a feature level.
const (
	// AuditRetention is independent of the rules, so that no administrator can shorten it.
	AuditRetention = 400 * 24 * time.Hour
	// The shares apply below directory.FeatureLevelCorrectedApply.
	// maxAdminAuditBytes is the share of each administrator of all keys, and of the changes without a principal.
	maxAdminAuditBytes = 4 << 20
	// Any other principal may hold maxLimitedAuditBytes. Once they together hold maxLimitedAuditTotalBytes, none grows
	// beyond minLimitedAuditBytes.
	maxLimitedAuditBytes      = 1 << 20
	maxLimitedAuditTotalBytes = 8 << 20
	minLimitedAuditBytes      = 8 << 10
	// auditRecordOverheadBytes approximates the encoding of a record without its text.
	auditRecordOverheadBytes = 128
)

// AuditLog holds the latest administrative changes, or a segment of earlier ones. It needs directory.FeatureLevelAuditLog.
//
// From directory.FeatureLevelCorrectedApply on, records leave it only in a segment or after AuditRetention. Below that,
// a record is dropped before AuditRetention only to make room for a later record of its own principal, so no principal
// can erase those of another. It is taken from the largest series of that principal, so many pins displace no rule,
// and from the busiest day of that series, so a flood displaces itself instead of the changes before it.
type AuditLog struct {
	LastNumber uint64 `json:"last_number"`
	// FirstUntimedNumber, unless 0, is the first record since the last entry with a time. The next one sets the times.
	FirstUntimedNumber uint64 `json:"first_untimed_number,omitempty"`
	// Series is sorted by principal and kind.
	Series []AuditSeries `json:"series"`
	// RefilledAt holds the time at which the budget of each limited principal is full again. It needs
	// directory.FeatureLevelCorrectedApply.
	RefilledAt map[string]int64 `json:"refilled_at,omitempty"`
}

// AuditSeries holds the records of one principal whose actions have one kind, oldest first.
type AuditSeries struct {
	Principal string `json:"principal,omitempty"`
	Kind      string `json:"kind"`
	// IsLimited is set if Principal was no administrator of all keys at its last change of this kind.
	IsLimited bool           `json:"is_limited,omitempty"`
	SizeBytes int            `json:"size_bytes"`
	Records   []*AuditRecord `json:"records"`
	// DroppedCount records were dropped before AuditRetention. The other two fields describe the newest one.
	DroppedCount      uint64 `json:"dropped_count,omitempty"`
	LastDroppedNumber uint64 `json:"last_dropped_number,omitempty"`
	LastDroppedTime   int64  `json:"last_dropped_time,omitempty"`
}

// AuditRecord has the fields of cutlinev1.AuditRecord that its series lacks. It is immutable once it is in a series.
type AuditRecord struct {
	Number           uint64 `json:"number"`
	Time             int64  `json:"time"`
	Action           string `json:"action"`
	Target           []byte `json:"target,omitempty"`
	Settings         string `json:"settings,omitempty"`
	PreviousSettings string `json:"previous,omitempty"`
}

func (r *AuditRecord) getSizeBytes() int {
	return auditRecordOverheadBytes + len(r.Target) + len(r.Settings) + len(r.PreviousSettings)
}

// auditAuthor is the principal of a change.
type auditAuthor struct {
	name      string
	isLimited bool
}

// appendRecords numbers records, and takes ownership of them. It returns the share that author had before.
func (l *AuditLog) appendRecords(author auditAuthor, records []*AuditRecord, now int64) (shareBytes int) {
	l.Series = slices.Clone(l.Series)
	l.removeExpired(now)
	shareBytes = l.getShareBytes(author)
	for index := range l.Series {
		// A snapshot of the state may share the array, so the first append must copy it.
		l.Series[index].Records = slices.Clip(l.Series[index].Records)
	}
	for _, record := range records {
		l.LastNumber++
		record.Number = l.LastNumber
		record.Time = now
		series := l.openSeries(author.name, cutlinev1.GetAuditKind(record.Action))
		series.IsLimited = author.isLimited
		series.SizeBytes += record.getSizeBytes()
		series.Records = append(series.Records, record)
	}
	return shareBytes
}

// addRecords is appendRecords below directory.FeatureLevelCorrectedApply. It then drops records down to the share of author.
func (l *AuditLog) addRecords(author auditAuthor, records []*AuditRecord, now int64) {
	shareBytes := l.appendRecords(author, records, now)
	for own := l.findSeriesOf(author.name); sumAuditBytes(own) > shareBytes; {
		largest := &own[0]
		for index := range own {
			if own[index].SizeBytes > largest.SizeBytes {
				largest = &own[index]
			}
		}
		largest.dropRecords(min(sumAuditBytes(own)-shareBytes, largest.SizeBytes/4))
	}
}

// dropRecords frees sizeBytes, which is above 0 and at most a quarter of s.SizeBytes. It keeps the newer half of s. In
// the older half, it repeatedly drops the last record of the day that takes the most bytes.
func (s *AuditSeries) dropRecords(sizeBytes int) {
	type day struct {
		number    int64
		sizeBytes int
		// The records of the day are s.Records[start:end].
		start, end int
	}
	var days []day
	olderCount := 0
	for olderBytes := 0; olderBytes < s.SizeBytes/2; olderCount++ {
		record := s.Records[olderCount]
		if number := record.Time / (24 * time.Hour).Microseconds(); len(days) == 0 || days[len(days)-1].number != number {
			days = append(days, day{number: number, start: olderCount})
		}
		days[len(days)-1].end = olderCount + 1
		days[len(days)-1].sizeBytes += record.getSizeBytes()
		olderBytes += record.getSizeBytes()
	}
	for finalBytes := s.SizeBytes - sizeBytes; s.SizeBytes > finalBytes; {
		busiest := &days[0]
		for index := range days {
			if days[index].sizeBytes >= busiest.sizeBytes {
				busiest = &days[index]
			}
		}
		busiest.end--
		dropped := s.Records[busiest.end]
		busiest.sizeBytes -= dropped.getSizeBytes()
		s.SizeBytes -= dropped.getSizeBytes()
		s.DroppedCount++
		s.LastDroppedNumber = max(s.LastDroppedNumber, dropped.Number)
		s.LastDroppedTime = max(s.LastDroppedTime, dropped.Time)
	}
	kept := make([]*AuditRecord, 0, len(s.Records))
	for _, remaining := range days {
		kept = append(kept, s.Records[remaining.start:remaining.end]...)
	}
	s.Records = append(kept, s.Records[olderCount:]...)
}

// getShareBytes is never below what author holds, so that neither the changes of others nor a lowered grant make it
// drop more than it adds.
func (l *AuditLog) getShareBytes(author auditAuthor) int {
	if !author.isLimited {
		return maxAdminAuditBytes
	}
	freeBytes := maxLimitedAuditTotalBytes
	for index := range l.Series {
		if l.Series[index].IsLimited {
			freeBytes -= l.Series[index].SizeBytes
		}
	}
	heldBytes := sumAuditBytes(l.findSeriesOf(author.name))
	return max(minLimitedAuditBytes, heldBytes, min(maxLimitedAuditBytes, heldBytes+freeBytes))
}

func sumAuditBytes(series []AuditSeries) (sizeBytes int) {
	for index := range series {
		sizeBytes += series[index].SizeBytes
	}
	return sizeBytes
}

// findSeriesOf returns the part of l.Series that belongs to principal.
func (l *AuditLog) findSeriesOf(principal string) []AuditSeries {
	first := sort.Search(len(l.Series), func(index int) bool { return l.Series[index].Principal >= principal })
	end := sort.Search(len(l.Series), func(index int) bool { return l.Series[index].Principal > principal })
	return l.Series[first:end]
}

func (l *AuditLog) openSeries(principal, kind string) *AuditSeries {
	index, isFound := sort.Find(len(l.Series), func(index int) int {
		other := &l.Series[index]
		return cmp.Or(strings.Compare(principal, other.Principal), strings.Compare(kind, other.Kind))
	})
	if !isFound {
		l.Series = slices.Insert(l.Series, index, AuditSeries{Principal: principal, Kind: kind})
	}
	return &l.Series[index]
}

// removeExpired modifies the array of l.Series.
func (l *AuditLog) removeExpired(now int64) {
	oldestTime := now - AuditRetention.Microseconds()
	for index := range l.Series {
		for series := &l.Series[index]; len(series.Records) > 0 && series.Records[0].Time < oldestTime; {
			series.SizeBytes -= series.Records[0].getSizeBytes()
			series.Records = series.Records[1:]
		}
	}
	l.Series = slices.DeleteFunc(l.Series, func(series AuditSeries) bool {
		return len(series.Records) == 0 && series.LastDroppedTime < oldestTime
	})
}

// setPendingTimes gives now to the records from FirstUntimedNumber on. The entry that recovers the root has no time,
// and its record would otherwise be dated before the outage.
func (l *AuditLog) setPendingTimes(now int64) {
	if l.FirstUntimedNumber == 0 {
		return
	}
	l.Series = slices.Clone(l.Series)
	for index := range l.Series {
		records := slices.Clone(l.Series[index].Records)
		for last := len(records) - 1; last >= 0 && records[last].Number >= l.FirstUntimedNumber; last-- {
			records[last] = new(*records[last])
			records[last].Time = now
		}
		l.Series[index].Records = records
	}
	l.FirstUntimedNumber = 0
}

// ListRecords returns the page that request selects at the cluster time now.
func (l *AuditLog) ListRecords(
	request *cutlinev1.ListAuditRecordsRequest, now int64,
) *cutlinev1.ListAuditRecordsResponse {
	type match struct {
		*AuditRecord
		principal string
	}
	var matches []match
	page := new(cutlinev1.ListAuditRecordsResponse)
	limit := int(min(cmp.Or(request.Limit, cutlinev1.MaxDiagnosticRows), cutlinev1.MaxDiagnosticRows))
	since := max(request.Since, now-AuditRetention.Microseconds())
	for index := range l.Series {
		series := &l.Series[index]
		if !series.matchesRequest(request) {
			continue
		}
		mayHaveMatched := series.LastDroppedNumber > request.AfterNumber && series.LastDroppedTime >= since
		if mayHaveMatched && len(page.Gaps) < cutlinev1.MaxDiagnosticRows {
			page.Gaps = append(page.Gaps, series.buildGap())
		}
		for _, record := range series.selectRecords(request, since, limit+1) {
			matches = append(matches, match{record, series.Principal})
		}
	}
	slices.SortFunc(matches, func(left, right match) int { return cmp.Compare(left.Number, right.Number) })
	sizeBytes := 0
	for _, found := range matches {
		if len(page.Records) == limit || sizeBytes >= cutlinev1.PageBytes {
			page.HasMore = true
			break
		}
		sizeBytes += found.getSizeBytes()
		page.Records = append(page.Records, &cutlinev1.AuditRecord{
			Number: found.Number, Time: found.Time, Principal: found.principal, Action: found.Action,
			Target: found.Target, Settings: found.Settings, PreviousSettings: found.PreviousSettings,
		})
	}
	return page
}

func (s *AuditSeries) matchesRequest(request *cutlinev1.ListAuditRecordsRequest) bool {
	hasPrincipal := request.Principal == "" || request.Principal == s.Principal
	return hasPrincipal && (request.Action == "" || cutlinev1.GetAuditKind(request.Action) == s.Kind)
}

func (s *AuditSeries) selectRecords(
	request *cutlinev1.ListAuditRecordsRequest, since int64, limit int,
) (selected []*AuditRecord) {
	first := sort.Search(len(s.Records), func(index int) bool {
		return s.Records[index].Number > request.AfterNumber && s.Records[index].Time >= since
	})
	acceptsAnyAction := request.Action == "" || request.Action == s.Kind
	for _, record := range s.Records[first:] {
		if len(selected) == limit || request.Until != 0 && record.Time >= request.Until {
			break
		}
		if (acceptsAnyAction || record.Action == request.Action) && bytes.HasPrefix(record.Target, request.TargetPrefix) {
			selected = append(selected, record)
		}
	}
	return selected
}

func (s *AuditSeries) buildGap() *cutlinev1.AuditGap {
	return &cutlinev1.AuditGap{
		Principal: s.Principal, Kind: s.Kind, RecordCount: s.DroppedCount,
		LastNumber: s.LastDroppedNumber, LastTime: s.LastDroppedTime,
	}
}
