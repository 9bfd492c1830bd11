package state

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// auditSegmentBytes is the size from which the records of a state become a segment. It decides the result of Apply.
const auditSegmentBytes = 1 << 20

// keepsAllAuditRecords reports whether full audit logs move to segments instead of dropping records.
func (s *State) keepsAllAuditRecords() bool {
	return s.Directory.FeatureLevel >= directory.FeatureLevelCorrectedApply
}

// sealAuditSegment removes all records from s and returns them, or returns nil if they are too few or lack their times.
// Each record of a segment is older than those of later segments, and of s.
func (s *State) sealAuditSegment() *AuditLog {
	if !s.keepsAllAuditRecords() || s.Audit.FirstUntimedNumber != 0 || sumAuditBytes(s.Audit.Series) < auditSegmentBytes {
		return nil
	}
	segment := new(AuditLog)
	var gaps []AuditSeries
	for _, series := range s.Audit.Series {
		if len(series.Records) > 0 {
			segment.Series = append(segment.Series, AuditSeries{Principal: series.Principal, Kind: series.Kind, Records: series.Records})
		}
		if series.DroppedCount > 0 {
			series.Records, series.SizeBytes = nil, 0
			gaps = append(gaps, series)
		}
	}
	s.Audit.Series = gaps
	return segment
}

// AuditSummary describes the records of a segment.
type AuditSummary struct {
	LastNumber          uint64
	FirstTime, LastTime int64
	// Principals is sorted.
	Principals []string
}

// SummarizeSegment requires that l is a segment.
func (l *AuditLog) SummarizeSegment() AuditSummary {
	summary := AuditSummary{FirstTime: l.Series[0].Records[0].Time}
	for _, series := range l.Series {
		last := series.Records[len(series.Records)-1]
		summary.LastNumber = max(summary.LastNumber, last.Number)
		summary.FirstTime = min(summary.FirstTime, series.Records[0].Time)
		summary.LastTime = max(summary.LastTime, last.Time)
		summary.Principals = append(summary.Principals, series.Principal)
	}
	summary.Principals = slices.Compact(summary.Principals)
	return summary
}

// EncodeSegment requires that l is a segment. Equal segments have equal encodings.
func (l *AuditLog) EncodeSegment() (buffer []byte) {
	for _, series := range l.Series {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, []byte(series.Principal)), []byte(series.Kind))
		buffer = codec.AppendUint(buffer, uint64(len(series.Records)))
		for _, record := range series.Records {
			buffer = codec.AppendInt(codec.AppendUint(buffer, record.Number), record.Time)
			buffer = codec.AppendBytes(codec.AppendBytes(buffer, []byte(record.Action)), record.Target)
			buffer = codec.AppendBytes(codec.AppendBytes(buffer, []byte(record.Settings)), []byte(record.PreviousSettings))
		}
	}
	return buffer
}

// DecodeAuditSegment parses what EncodeSegment returned.
func DecodeAuditSegment(encoded []byte) (*AuditLog, error) {
	reader, segment := codec.NewReader(encoded), new(AuditLog)
	for reader.HasMore() {
		series := AuditSeries{Principal: string(reader.ReadBytes()), Kind: string(reader.ReadBytes())}
		for range reader.ReadCount() {
			series.Records = append(series.Records, &AuditRecord{
				Number: reader.ReadUint(), Time: reader.ReadInt(), Action: string(reader.ReadBytes()),
				Target: reader.ReadBytes(), Settings: string(reader.ReadBytes()), PreviousSettings: string(reader.ReadBytes()),
			})
		}
		segment.Series = append(segment.Series, series)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode an audit segment of %d bytes: %w", len(encoded), err)
	}
	return segment, nil
}
