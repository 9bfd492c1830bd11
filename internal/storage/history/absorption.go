package history

import (
	"bytes"
	"iter"
	"math"
	"slices"
	"weak"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// A cell that absorbs another at revision M appends the retained versions of that cell as late versions, which are
// applied at M (late_versions.go). Three rules keep reads exact:
//
//   - A file or segment that ends before M hides the absorbed keys. It may hold their versions from before a split,
//     which would revive deleted rows. Later files are written through that filter, and need none.
//   - The chain of absorbed keys starts at a base from M on, or else at the delta that contains M. That delta also
//     serves the positions below M.
//   - Below M, only the positions that were exported are readable, whatever the retention of this node permits.

// absorption states that the history has the versions of Keys from another cell, for the floor and the pins of Span.
type absorption struct {
	cut.Span
	// revision is M.
	revision int64
}

// A copy of absorptions is immutable. Its zero value is that of a cell without merges.
type absorptions struct {
	// spans is sorted by revision. The last one that contains a key describes that key.
	spans []absorption
	// lastRevision is that of the last merge, even after its spans are dropped.
	lastRevision int64
}

// Export visits versions from which Absorb can serve spans through position, each key in revision order. No floor of
// spans may exceed position. It stops early and returns false if a revision has more versions than a page, if the
// pinned versions of a key exceed maxPinnedKeyBytes, or once visit returns false.
func (v *View) Export(spans []cut.Span, position int64, visit func(*record.Record) bool) (isComplete bool, err error) {
	isComplete = true
	visitVersion := func(version *record.Record) bool {
		isComplete = isComplete && visit(version)
		return isComplete
	}
	for _, span := range spans {
		if isSpanComplete, err := v.exportSnapshots(span, visitVersion); !isSpanComplete {
			return false, err
		}
		query := ChangeQuery{Range: span.Keys, After: span.Floor, MaxBytes: smallRevisionPartBytes}
		for isComplete && query.After < position {
			page, err := v.ReadChanges(query, position)
			if err == nil {
				err = page.VisitVersions(false, func(version, _ *record.Record) { visitVersion(version) })
			}
			if err != nil || page.NextKey != nil {
				return false, err
			}
			query.After = page.Position
		}
	}
	return isComplete, nil
}

// Absorb extends the history by spans, which follow its keys, with the versions of View.Export. revision exceeds theirs
// and that of every earlier Append. Like Append, it belongs to the event loop.
func (h *History) Absorb(spans []cut.Span, revision int64, versions iter.Seq[*record.Record]) {
	h.sealActiveSegment()
	for version := range versions {
		h.appendLateVersion(version, revision)
	}
	if h.active.size == 0 && spans[0].Floor > 0 {
		// No read returns this tombstone. It moves the head to revision, so that the spans can be dropped later.
		h.appendLateVersion(&record.Record{Key: spans[0].Keys.Start, Revision: 1, Deleted: true}, revision)
	}
	h.sealActiveSegment()
	h.absorbed = absorptions{spans: slices.Clip(h.absorbed.spans), lastRevision: revision}
	for _, span := range spans {
		h.absorbed.spans = append(h.absorbed.spans, absorption{Span: span, revision: revision})
	}
	h.ownedKeys.End = spans[len(spans)-1].Keys.End
	h.config.Range = h.config.Range.Extend(h.ownedKeys)
}

// dropObsoleteSpans drops the spans whose merge precedes everything in files, unless older files may still arrive.
func (a *absorptions) dropObsoleteSpans(files *layout) {
	if files.gap.IsOpen() {
		return
	}
	oldestRevision := files.headRevision
	if len(files.bases) > 0 {
		oldestRevision = min(oldestRevision, files.bases[0].revision)
	}
	if len(files.deltas) > 0 {
		oldestRevision = min(oldestRevision, files.deltas[0].afterRevision)
	}
	for len(a.spans) > 0 && a.spans[0].revision <= oldestRevision {
		a.spans = a.spans[1:]
	}
}

// describesFilesOf reports whether a hides everything that must be hidden in the files of a replica with other.
func (a absorptions) describesFilesOf(other absorptions) bool {
	return a.lastRevision == other.lastRevision && len(a.spans) >= len(other.spans)
}

// findSpan returns the span that describes all of keys, or else the zero absorption.
func (a absorptions) findSpan(keys keyspace.Range) absorption {
	for _, span := range slices.Backward(a.spans) {
		if span.Keys.Includes(keys) {
			return span
		}
		if span.Keys.Overlaps(keys) {
			break
		}
	}
	return absorption{}
}

// divideKeys divides keys at the bounds of the spans that were absorbed after position.
func (a absorptions) divideKeys(keys keyspace.Range, position int64) []keyspace.Range {
	return keys.Divide(a.appendBoundaries(nil, position))
}

func (a absorptions) appendBoundaries(boundaries [][]byte, afterRevision int64) [][]byte {
	for _, span := range a.spans {
		if span.revision > afterRevision {
			boundaries = append(boundaries, span.Keys.Start, span.Keys.End)
		}
	}
	return boundaries
}

// listExportedChains is listChains for a position below the last merge.
func (l *layout) listExportedChains(keys keyspace.Range, position int64) (chains []chain, isComplete bool) {
	for _, part := range l.absorbed.divideKeys(keys, position) {
		span := l.absorbed.findSpan(part)
		found, isComplete := l.listChains(part, position)
		if !isComplete || position < span.Floor && !slices.Contains(span.Pinned, position) {
			return nil, false
		}
		chains = append(chains, found...)
	}
	return chains, true
}

// readDividedChanges is readOwnChanges for a query that starts below the last merge.
func (v *View) readDividedChanges(files *layout, query ChangeQuery, position int64) (ChangePage, error) {
	combined := ChangePage{Position: position}
	for _, keys := range v.absorbed.divideKeys(query.Range, query.After) {
		part, readPart := query, v.readOwnChanges
		part.Range = keys
		if query.After < v.absorbed.findSpan(keys).revision {
			readPart = v.readExportedChanges
		}
		page, err := readPart(files, part, position)
		if err != nil {
			return ChangePage{}, err
		}
		// The parts are in key order, so the first one with the lowest position ends first.
		if page.Position < combined.Position {
			combined.Position = page.Position
			combined.NextKey = page.NextKey
		}
		combined.Entries = append(combined.Entries, page.Entries...)
		combined.SelectEntries(false, func(key, body []byte) bool {
			revision := record.GetRevision(body)
			return revision <= combined.Position ||
				revision == combined.Position+1 && bytes.Compare(key, combined.NextKey) < 0
		})
		combined.sortEntries(&query)
	}
	return combined, nil
}

// readExportedChanges returns the first page of query, whose range lies in one span, through the merge of that span.
func (v *View) readExportedChanges(files *layout, query ChangeQuery, position int64) (ChangePage, error) {
	span := v.absorbed.findSpan(query.Range)
	// A base at the merge has only the live rows.
	found, isComplete := files.findChain(query.Range, span.revision-1)
	if !isComplete || query.After < span.Floor {
		return ChangePage{}, newChangesExpiredError(query.After, query.Range)
	}
	position = min(position, span.revision)
	origin := runOrigin{absorber: weak.Make(v.history), mergeRevision: span.revision}
	page, err := v.history.config.ReplayBuffer.readPage(origin, &query, func(query *ChangeQuery) (changeRun, error) {
		collector := newRunCollector(query, position, position, 0)
		selected := selection{keys: query.Range, position: position}
		err := mergeSources(v.listSources(files, found, span.revision), selected, func(version *entry) (bool, error) {
			return collector.addVersion(version), nil
		})
		return collector.finishRun(), err
	})
	// A later view may have collected the run.
	page.EndAt(position)
	return page, err
}

// listFileSources is the function of that name, without the hidden keys.
func (a absorptions) listFileSources(version *checkpoint.Version, files []*tableFile) []source {
	sources := listFileSources(version, files)
	for index, file := range files {
		sources[index] = a.hideAbsorbedKeys(sources[index], file.revision)
	}
	return sources
}

// listUncachedSources is listFileSources for one pass, which bypasses the page cache.
func (a absorptions) listUncachedSources(version *checkpoint.Version, files []*tableFile) []source {
	sources := listFileSources(version, files)
	for index, file := range files {
		sources[index].(*fileSource).bypassesCache = true
		sources[index] = a.hideAbsorbedKeys(sources[index], file.revision)
	}
	return sources
}

// listSegmentSources is the function of that name, without the hidden keys.
func (a absorptions) listSegmentSources(segments []segment) (sources []source) {
	if len(a.spans) == 0 {
		return listSegmentSources(segments)
	}
	for index := range segments {
		for _, run := range listSegmentSources(segments[index : index+1]) {
			sources = append(sources, a.hideAbsorbedKeys(run, segments[index].lastRevision))
		}
	}
	return sources
}

// hideAbsorbedKeys returns input without the keys that were absorbed after lastRevision, at which input ends.
func (a absorptions) hideAbsorbedKeys(input source, lastRevision int64) source {
	for index := len(a.spans) - 1; index >= 0 && a.spans[index].revision > lastRevision; index-- {
		input = &filteredSource{source: input, hidden: a.spans[index].Keys}
	}
	return input
}

// filteredSource omits the entries of hidden.
type filteredSource struct {
	source
	hidden keyspace.Range
}

func (s *filteredSource) seekEntry(key []byte, revision int64, current *entry) (bool, error) {
	if isValid, err := s.source.seekEntry(key, revision, current); !isValid {
		return false, err
	}
	return s.skipHiddenKeys(current)
}

func (s *filteredSource) readNextEntry(current *entry) (bool, error) {
	if isValid, err := s.source.readNextEntry(current); !isValid {
		return false, err
	}
	return s.skipHiddenKeys(current)
}

func (s *filteredSource) skipHiddenKeys(current *entry) (bool, error) {
	switch {
	case !s.hidden.Contains(current.key):
		return true, nil
	case len(s.hidden.End) == 0:
		return false, nil
	}
	return s.source.seekEntry(s.hidden.End, math.MaxInt64, current)
}

func (a absorptions) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendInt(buffer, a.lastRevision), uint64(len(a.spans)))
	for _, span := range a.spans {
		buffer = codec.AppendInt(span.AppendTo(buffer), span.revision)
	}
	return buffer
}

func readAbsorptions(reader *codec.Reader) absorptions {
	decoded := absorptions{lastRevision: reader.ReadInt()}
	for range reader.ReadCount() {
		decoded.spans = append(decoded.spans, absorption{Span: cut.ReadSpan(reader), revision: reader.ReadInt()})
	}
	return decoded
}
