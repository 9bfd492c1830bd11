package history

import (
	"slices"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// The keys of one cell may have different floors and pins. A file that only some of them
// need is rewritten without the others, so a long window or a pin on a small prefix does
// not keep the history of its neighbors.

// planCollection returns the files that no key needs, and otherwise a job that narrows the
// oldest file that only some of its keys need, if there is one.
func (p *planner) planCollection() (obsolete []*tableFile, narrowing *job) {
	// chainSpans holds the sorted indexes of the spans whose floor or pins read a file.
	chainSpans := map[*tableFile][]int{}
	for index, span := range p.spans {
		for _, position := range append([]int64{span.Floor}, span.Pinned...) {
			needed, _ := p.findChain(span.Keys, position) // An expired position needs nothing.
			for _, file := range needed.listFiles() {
				chainSpans[file] = append(chainSpans[file], index)
			}
		}
	}
	var oldest *tableFile
	var oldestKeys, keys keyspace.Set
	// Chains of positions above a floor need no other files at or below it.
	for _, file := range slices.Concat(p.deltas[:countThrough(p.deltas, p.highestFloor)], p.bases[:countThrough(p.bases, p.highestFloor)]) {
		if p.head.containsFile(file) {
			continue
		}
		hasUnneededKeys, readers := false, chainSpans[file]
		keys = keys[:0]
		for index, span := range p.spans {
			if !file.coversRange(span.Keys) {
				continue
			}
			if _, isRead := slices.BinarySearch(readers, index); isRead || file.revision > span.Floor {
				keys = keys.Append(span.Keys)
			} else {
				hasUnneededKeys = true
			}
		}
		switch {
		case len(keys) == 0:
			obsolete = append(obsolete, file)
		case hasUnneededKeys && (oldest == nil || file.revision < oldest.revision):
			oldest, oldestKeys = file, slices.Clone(keys)
		}
	}
	switch {
	case len(obsolete) > 0 || oldest == nil:
		return obsolete, nil
	case oldest.isBase && len(chainSpans[oldest]) == 0 && p.isBaseRedundant(oldest):
		return []*tableFile{oldest}, nil
	}
	output := description{isBase: oldest.isBase, afterRevision: oldest.afterRevision, revision: oldest.revision}
	return nil, p.newRewriteJob(output, oldestKeys, []*tableFile{oldest})
}

func (c chain) containsFile(file *tableFile) bool {
	if file.isBase || len(c.deltas) == 0 {
		return file == c.base
	}
	return c.deltas[0].revision <= file.revision && file.revision <= c.deltas[len(c.deltas)-1].revision
}

// isBaseRedundant reports whether the keys whose window holds base can be read as cheaply
// from an older one. The cell wrote base because of the versions of all its keys.
func (p *planner) isBaseRedundant(base *tableFile) bool {
	older := p.bases[:countThrough(p.bases, base.revision-1)]
	return !slices.ContainsFunc(p.spans, func(span cut.Span) bool {
		if span.Floor >= base.revision || !base.coversRange(span.Keys) {
			return false
		}
		without, isComplete := p.findChainFrom(older, span.Keys, base.revision)
		// A delta that ends after base is read in any case, and may still hold other keys.
		without.deltas = without.deltas[:countThrough(without.deltas, base.revision)]
		return !isComplete || p.isBaseDue(without, sumUncompressedSizes(without.deltas))
	})
}

// AddPinnedBytes adds to sizes, by the name of each pin, the size of the files that the pin
// needs for some key, and the window of that key does not.
func (h *History) AddPinnedBytes(retention *cut.Retention, sizes map[string]int64) {
	p := h.newPlanner(h.layout.Load(), retention)
	isCounted := map[*tableFile]bool{}
	for index, pin := range retention.Pins {
		// The views of a cut are adjacent pins with the same name.
		if index > 0 && pin.Name != retention.Pins[index-1].Name {
			clear(isCounted)
		}
		for _, span := range p.spans {
			position := pin.Positions.GetPosition(span.Keys.Start)
			if position == 0 || position >= span.Floor {
				continue
			}
			atFloor, _ := p.findChain(span.Keys, span.Floor)
			atPin, _ := p.findChain(span.Keys, position)
			for _, file := range atPin.listFiles() {
				if file.revision <= span.Floor && !atFloor.containsFile(file) && !isCounted[file] {
					isCounted[file] = true
					sizes[pin.Name] += file.size
				}
			}
		}
	}
}
