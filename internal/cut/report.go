package cut

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/codec"
	"github.com/muralto/cutline/internal/directory"
)

// Report states the position of the range of one cell.
type Report struct {
	Cell     directory.GroupID
	Position int64
}

// AppendReports appends the encoding of reports to buffer. Positions are absolute:
// decoding depends on no earlier message. Each run of consecutive cell IDs has one
// header, and each position is the difference from the preceding one, so reports
// that are sorted by cell and lie within 8 ms of each other take 2 bytes each.
func AppendReports(buffer []byte, reports []Report) []byte {
	var previous Report
	for len(reports) > 0 {
		runLength := 1
		for runLength < len(reports) && reports[runLength].Cell == reports[runLength-1].Cell+1 {
			runLength++
		}
		buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(runLength)), uint64(reports[0].Cell-previous.Cell))
		for _, report := range reports[:runLength] {
			buffer, previous = codec.AppendInt(buffer, report.Position-previous.Position), report
		}
		reports = reports[runLength:]
	}
	return codec.AppendUint(buffer, 0)
}

// ReadReports decodes what AppendReports wrote, and appends it to reports.
func ReadReports(reader *codec.Reader, reports []Report) []Report {
	var previous Report
	for runLength := reader.ReadCount(); runLength > 0; runLength = reader.ReadCount() {
		firstCell := previous.Cell + directory.GroupID(reader.ReadUint())
		for offset := range directory.GroupID(runLength) {
			previous = Report{Cell: firstCell + offset, Position: previous.Position + reader.ReadInt()}
			reports = append(reports, previous)
		}
	}
	return reports
}

// MaxRelayCount is how many root replicas may forward one region summary.
const MaxRelayCount = 2

// AppendMessage appends a node report or a region summary to buffer. relayCount is
// the number of times that it has been forwarded.
func AppendMessage(buffer []byte, relayCount uint64, reports []Report) []byte {
	return AppendReports(codec.AppendUint(buffer, relayCount), reports)
}

// DecodeMessage decodes what AppendMessage wrote, and appends its reports to
// reports.
func DecodeMessage(message []byte, reports []Report) (relayCount uint64, _ []Report, _ error) {
	reader := codec.NewReader(message)
	relayCount, reports = reader.ReadUint(), ReadReports(reader, reports)
	return relayCount, reports, reader.Finish()
}

// ReportTable holds the highest reported position of each cell, and the round in
// which it last rose. Its zero value is an empty table in round 0.
type ReportTable struct {
	rows  []reportRow // sorted by cell
	round uint64
}

type reportRow struct {
	Report
	changeRound uint64
}

// Merge raises the position of each reported cell to at least the reported one. It
// is fastest if reports are sorted by cell.
func (t *ReportTable) Merge(reports []Report) {
	index := 0
	for _, report := range reports {
		if index >= len(t.rows) || t.rows[index].Cell != report.Cell {
			var isFound bool
			index, isFound = slices.BinarySearchFunc(t.rows, report.Cell, func(row reportRow, cell directory.GroupID) int {
				return cmp.Compare(row.Cell, cell)
			})
			if !isFound {
				t.rows = slices.Insert(t.rows, index, reportRow{Report: report, changeRound: t.round})
			}
		}
		if row := &t.rows[index]; report.Position > row.Position {
			row.Position, row.changeRound = report.Position, t.round
		}
		index++
	}
}

// GetRound returns the current round.
func (t *ReportTable) GetRound() uint64 { return t.round }

// FinishRound appends to reports, sorted by cell, the positions that rose in
// firstRound or later, and starts the next round.
func (t *ReportTable) FinishRound(reports []Report, firstRound uint64) []Report {
	for index := range t.rows {
		if row := &t.rows[index]; row.changeRound >= firstRound {
			reports = append(reports, row.Report)
		}
	}
	t.round++
	return reports
}
