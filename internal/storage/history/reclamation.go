package history

import (
	"slices"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// The yield of a base is the space that it reclaims for each byte that it writes. It is negative if pins keep so many
// of its inputs that the history grows. journal/pinned-space.md has the measurements.

// As the disk pressure rises from 0 to 1, the yield that justifies an early base falls from maxRequiredYield to
// minRequiredYield. All cells of a node have the same pressure, so those with the highest yields are first.
const maxRequiredYield, minRequiredYield = 0.25, 0.0625

// estimateYield returns the yield of a base at revision, whose chain is inputs and whose rows have rowBytes.
func (p *planner) estimateYield(spans []cut.Span, inputs chain, revision, rowBytes int64) float64 {
	outputBytes := max(1, min(sumUncompressedSizes(inputs.listFiles()), rowBytes))
	inputs.deltas = inputs.deltas[:countThrough(inputs.deltas, revision)]
	freedBytes := sumUncompressedSizes(inputs.listFiles()) - p.sumKeptBytes(spans, inputs, revision)
	return float64(freedBytes-outputBytes) / float64(outputBytes)
}

// estimateLowestYield is estimateYield for a low disk, where an estimate that is too high would give each pin its own
// copy of the rows. Any one span may hold all rows, and liveBytes omits those that were deleted after revision.
func (p *planner) estimateLowestYield(inputs chain, revision int64) float64 {
	yield := p.estimateYield(p.spans, inputs, revision, p.liveBytes)
	for _, span := range p.spans {
		sharedBytes := p.sumSpanBytes(span, inputs, revision)
		if inputs.base != nil {
			sharedBytes = min(sharedBytes, inputs.base.getUncompressedSize())
		}
		yield = min(yield, p.estimateYield([]cut.Span{span}, inputs, revision, max(p.liveBytes, sharedBytes)))
	}
	return yield
}

// sumKeptBytes returns the size of the files of inputs that all spans need for positions below revision. Any other
// file is dropped or narrowed once a base at revision exists.
func (p *planner) sumKeptBytes(spans []cut.Span, inputs chain, revision int64) int64 {
	keptBytes := sumUncompressedSizes(inputs.listFiles())
	for _, span := range spans {
		keptBytes = min(keptBytes, p.sumSpanBytes(span, inputs, revision))
	}
	return keptBytes
}

// sumSpanBytes returns the size of the files of inputs that span needs for positions below revision.
func (p *planner) sumSpanBytes(span cut.Span, inputs chain, revision int64) (size int64) {
	if span.Floor < revision {
		return sumUncompressedSizes(inputs.listFiles())
	}
	earlierCount, _ := slices.BinarySearch(span.Pinned, revision)
	for _, position := range span.Pinned[:earlierCount] {
		atPin, _ := p.findChain(span.Keys, position)
		var pinnedBytes int64
		for _, file := range atPin.listFiles() {
			if inputs.containsFile(file) {
				pinnedBytes += file.getUncompressedSize()
			}
		}
		// The chains of two pins overlap.
		size = max(size, pinnedBytes)
	}
	return size
}

// duplicatesPinnedRows reports whether a base at revision would need more space than it frees, because a pin keeps
// files of inputs, its chain. Without that base, the pin costs only the versions that were written after it.
func (p *planner) duplicatesPinnedRows(inputs chain, revision int64) bool {
	return p.sumKeptBytes(p.spans, inputs, revision) > 0 && p.estimateYield(p.spans, inputs, revision, p.liveBytes) < 0
}

// listRetainedPositions returns the pins in ascending order, and then the highest floor.
func (p *planner) listRetainedPositions() []int64 {
	positions := []int64{p.highestFloor}
	for _, span := range p.spans {
		positions = append(positions, span.Pinned...)
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// findWholeDeltas returns the chain of all keys at position without the deltas that end above it, and the revision of
// the base that could replace those files. revision is 0 if none could.
func (p *planner) findWholeDeltas(position int64) (found chain, revision int64) {
	found, _ = p.findChain(keyspace.Range{}, position)
	found.deltas = found.deltas[:countThrough(found.deltas, position)]
	if len(found.deltas) == 0 {
		return chain{}, 0
	}
	revision = found.deltas[len(found.deltas)-1].revision
	// A base from before a merge would hide the absorbed keys.
	if revision < p.absorbed.lastRevision {
		return chain{}, 0
	}
	return found, revision
}

// planPressureBase returns the base at a pin or at the highest floor that has the highest yield, if the disk pressure
// justifies it.
func (p *planner) planPressureBase() (best *job) {
	if p.config.GetDiskPressure == nil {
		return nil
	}
	pressure := p.config.GetDiskPressure()
	if pressure <= 0 {
		return nil
	}
	requiredYield := maxRequiredYield - pressure*(maxRequiredYield-minRequiredYield)
	for _, position := range p.listRetainedPositions() {
		_, revision := p.findWholeDeltas(position)
		inputs, isComplete := p.findChain(keyspace.Range{}, revision)
		if revision == 0 || !isComplete || inputs.getResolvedRevision() < revision {
			continue
		}
		if yield := p.estimateLowestYield(inputs, revision); yield > requiredYield {
			best = p.newBaseJob(revision, inputs)
			requiredYield = yield
		}
	}
	return best
}
