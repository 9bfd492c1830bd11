package history

import (
	"math"
	"slices"
)

const (
	// A merge has between minMergeInputs and maxOpenFiles deltas, of at most
	// maxMergeBytes in total. The deltas of a busy cell are too large for it.
	minMergeInputs = 4
	maxMergeBytes  = 32 << 20

	// A base that only frees space is written once the floor is this far (in
	// revisions, which are microseconds) beyond the base or the pin: a minute, or as
	// long as the rewrite takes at 64 kB/s. That bounds the I/O of a quiet cell.
	minRewriteAge     = 60_000_000
	rewriteAgePerByte = 16
	// lowSpaceAgeFactor shortens both while space is low: to 3 s, and 1.25 MB/s.
	lowSpaceAgeFactor = 20
)

// job is one step of maintenance: it merges inputs, if any, into output, and drops
// obsolete in the same manifest update.
type job struct {
	inputs   []*tableFile
	output   description
	obsolete []*tableFile
}

// planJob returns the most urgent job, or nil. Dropping files comes first, because
// it is the one job that a nearly full disk allows.
func (h *History) planJob(files *layout, floor int64, pinned []int64) *job {
	if obsolete := files.listObsoleteFiles(floor, pinned); len(obsolete) > 0 {
		return &job{obsolete: obsolete}
	}
	latest, _ := files.findChain(files.headRevision)
	deltaBytes := sumSizes(latest.deltas)
	if deltaBytes >= h.config.MinBaseIntervalBytes && (latest.base == nil || deltaBytes >= latest.base.getBaseIntervalBytes()) {
		return newBaseJob(latest, files.headRevision)
	}
	ageFactor := int64(1)
	if h.config.IsSpaceLow != nil && h.config.IsSpaceLow() {
		ageFactor = lowSpaceAgeFactor
	}
	if next := files.planFloorBase(latest, floor, ageFactor); next != nil {
		return next
	}
	if next := files.planPinBase(floor, pinned); next != nil {
		return next
	}
	return planDeltaMerge(latest)
}

// getBaseIntervalBytes returns the size of the deltas after which the base f is replaced:
// its own size, times a pseudorandom factor in [0.6, 1.4). The factor keeps cells with
// equal sizes and write rates from writing their bases at the same time.
func (f *tableFile) getBaseIntervalBytes() int64 {
	return f.size * (60 + int64(f.indexChecksum%80)) / 100
}

func sumSizes(files []*tableFile) (size int64) {
	for _, file := range files {
		size += file.size
	}
	return size
}

func newBaseJob(inputs chain, revision int64) *job {
	return &job{inputs: inputs.listFiles(), output: description{isBase: true, revision: revision}}
}

// listObsoleteFiles returns the files at or below floor that are neither in its
// chain nor in that of a pin. Chains of later positions need no others.
func (l *layout) listObsoleteFiles(floor int64, pinned []int64) []*tableFile {
	obsolete := slices.Concat(l.bases[:countThrough(l.bases, floor)], l.deltas[:countThrough(l.deltas, floor)])
	keepChain := func(position int64) {
		needed, _ := l.findChain(position) // An expired position needs nothing.
		obsolete = slices.DeleteFunc(obsolete, needed.contains)
	}
	keepChain(floor)
	for _, position := range pinned {
		keepChain(position)
	}
	return obsolete
}

func (c chain) contains(file *tableFile) bool {
	if file.isBase || len(c.deltas) == 0 {
		return file == c.base
	}
	return c.deltas[0].revision <= file.revision && file.revision <= c.deltas[len(c.deltas)-1].revision
}

// isWorthRewriting reports whether a chain has been stale for long enough.
func (c chain) isWorthRewriting(age int64) bool {
	return len(c.deltas) > 0 && age >= minRewriteAge && age >= rewriteAgePerByte*sumSizes(c.listFiles())
}

// planFloorBase frees the superseded versions of a cell whose deltas take too long
// to outgrow its newest base.
func (l *layout) planFloorBase(latest chain, floor, ageFactor int64) *job {
	if len(latest.deltas) == 0 || latest.deltas[0].revision > floor {
		return nil
	}
	if atFloor, _ := l.findChain(floor); atFloor.isWorthRewriting(min(floor-atFloor.getBaseRevision(), math.MaxInt64/ageFactor) * ageFactor) {
		return newBaseJob(atFloor, min(floor, l.headRevision))
	}
	return nil
}

// planPinBase replaces the chain of an old pin with one base. Positions that share a
// base keep doing so, because a base for each would need more space, not less.
func (l *layout) planPinBase(floor int64, pinned []int64) *job {
	for index, position := range pinned {
		if position >= floor {
			break
		}
		sharesBase := func(other int64) bool {
			_, isComplete := l.findChain(other)
			return isComplete && countThrough(l.bases, other) == countThrough(l.bases, position)
		}
		if sharesBase(floor) || index > 0 && sharesBase(pinned[index-1]) || index+1 < len(pinned) && sharesBase(pinned[index+1]) {
			continue
		}
		if atPin, _ := l.findChain(position); atPin.isWorthRewriting(floor - position) {
			return newBaseJob(atPin, position)
		}
	}
	return nil
}

// planDeltaMerge merges adjacent deltas after the newest base. An older delta joins
// only if it is at most twice as large as the newer inputs together, so a version is
// rewritten O(log n) times.
func planDeltaMerge(latest chain) *job {
	deltas := latest.deltas
	if len(deltas) > 0 && deltas[0].afterRevision < latest.getBaseRevision() {
		// Extending this delta would keep its versions from before the base for longer.
		deltas = deltas[1:]
	}
	for end := len(deltas); end >= minMergeInputs; end-- {
		start, size := end-1, deltas[end-1].size
		for start > 0 && end-start < maxOpenFiles && deltas[start-1].size <= min(2*size, maxMergeBytes-size) {
			start--
			size += deltas[start].size
		}
		if inputs := deltas[start:end]; len(inputs) >= minMergeInputs {
			output := description{afterRevision: deltas[start].afterRevision, revision: deltas[end-1].revision}
			return &job{inputs: inputs, output: output, obsolete: inputs}
		}
	}
	return nil
}
