package cell

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Export is everything that a frozen cell passes to the cell that absorbs it. Its encoding has the State, the spans
// and the versions.
type Export struct {
	// Spans divide the keys by the positions that the versions can serve.
	Spans []cut.Span
	// versions holds keys and bodies. Each key has ascending revisions, and its last version is the current one.
	versions []byte
	// basisShift converts the measured time of the frozen cell to that of the absorbing one.
	basisShift int64
}

// AppendExportHeader starts the encoding of an Export.
func AppendExportHeader(buffer []byte, state *State, spans []cut.Span) []byte {
	buffer = codec.AppendUint(codec.AppendBytes(buffer, state.Encode()), uint64(len(spans)))
	for _, span := range spans {
		buffer = span.AppendTo(buffer)
	}
	return buffer
}

// AppendExportVersion continues the encoding of an Export.
func AppendExportVersion(buffer []byte, version *record.Record) []byte {
	return codec.AppendBytes(codec.AppendBytes(buffer, version.Key), version.AppendBody(nil))
}

// ScanVersions yields the versions, with their deadlines in the measured time of the absorbing cell.
func (e *Export) ScanVersions(yield func(*record.Record) bool) {
	_ = e.visitVersions(yield) // decodeExport has checked them.
}

func (e *Export) visitVersions(visit func(*record.Record) bool) error {
	var version record.Record
	for reader := codec.NewReader(e.versions); reader.HasMore(); {
		if err := cmp.Or(version.DecodeBody(reader.ReadBytes(), reader.ReadBytes()), reader.Err()); err != nil {
			return err
		}
		if expiry := &version.Expiry; expiry.ExpiresAt != 0 && expiry.Basis != endedLeaseBasis {
			expiry.Basis = max(expiry.Basis+e.basisShift, endedLeaseBasis+1)
		}
		if !visit(&version) {
			break
		}
	}
	return nil
}

// decodeExport returns the frozen cell without its records, which the caller must release. export aliases encoded.
func (c *Cell) decodeExport(encoded []byte) (frozen *Cell, export *Export, err error) {
	reader, export := codec.NewReader(encoded), new(Export)
	state := reader.ReadBytes()
	for range reader.ReadCount() {
		export.Spans = append(export.Spans, cut.ReadSpan(reader))
	}
	if len(export.Spans) == 0 {
		reader.Fail()
	}
	export.versions = reader.ReadRest()
	if err = cmp.Or(reader.Err(), export.visitVersions(func(*record.Record) bool { return true })); err == nil {
		frozen, err = Restore(state, c.results.hashSeed, c.results.memory)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("export of %d bytes: %w", len(encoded), err)
	}
	return frozen, export, nil
}

// absorbStagedCell commits the open merge at the current revision.
func (c *Cell) absorbStagedCell() (*Export, error) {
	merge := c.merge.Open
	right, export, err := c.decodeExport(c.merge.export)
	if err != nil {
		return nil, err
	}
	defer right.Release()
	// The table may still have records of these keys from before a split.
	for c.PurgeBatch() {
	}
	split := merge.NewSplit(c.revision)
	split.Inherited = directory.FlattenSplits(right.splits)
	c.splits = append(slices.Clip(c.splits), split)
	c.absorbCell(right, export)
	return export, nil
}

// absorbCell adds the keys of right, whose records are in export, at the current revision.
func (c *Cell) absorbCell(right *Cell, export *Export) {
	c.keys.End = right.keys.End
	c.lineage = c.lineage.Extend(right.lineage)
	if right.keyGroups.Version > c.keyGroups.Version {
		c.keyGroups = right.keyGroups
	}
	c.absorbResults(right)
	for _, decision := range right.commits.ScanDecisions(0) {
		c.commits.AddDecision(decision)
	}
	export.basisShift = c.absorbMeasuredTime(right)
	for version := range export.ScanVersions {
		c.copyVersion(version, UnknownTime)
	}
	c.expiry.leases.AbsorbState(&right.expiry.leases, c.table.Scan(right.keys), c.revision)
	if c.hasCorrectedRules {
		c.expiry.leases.RestartClosings(c.revision)
	}
}

// absorbResults omits the retry results that both cells have from before a split.
func (c *Cell) absorbResults(right *Cell) {
	state := right.CaptureState()
	defer state.Release()
	for _, log := range state.results {
		for index := range log.results.GetLength() {
			if !c.results.hasOutcome(new(log.getRequestKey(index))) {
				c.results.copyResult(&log, index)
			}
		}
	}
}

// absorbMeasuredTime returns Export.basisShift, and takes over the grace periods of right. The time since the freeze
// counts towards no TTL of right: no lease could be renewed, and no step of the clock was recorded.
func (c *Cell) absorbMeasuredTime(right *Cell) (basisShift int64) {
	if !right.expiry.isUsed() {
		return 0
	}
	grace := right.expiry.grace.reported
	if unreported := right.expiry.grace.unreported; unreported.lastRevision != 0 {
		// These writes were committed before the merge, so only the time until the freeze can shorten their TTLs.
		length := maxUntrackedDelay
		if unreported.firstTime != 0 {
			length = max(right.revision, right.expiry.skippedUntil) - right.expiry.skippedTime - unreported.firstTime
		}
		grace.extendPeriod(gracePeriod{length: length, lastDeadline: unreported.lastDeadline})
	}
	right.expiry.skipTime(right.revision, c.revision)
	if c.hasCorrectedRules {
		// As in newDeadline, no outage or step before this time would move the deadlines of right.
		right.expiry.skipTime(c.revision, c.expiry.skippedUntil)
	}
	c.expiry.markUsed(c.revision)
	basisShift = right.expiry.skippedTime - c.expiry.skippedTime
	if grace.length > minGracePeriod {
		grace.lastDeadline += basisShift
		c.expiry.grace.reported.extendPeriod(grace)
	}
	return basisShift
}
