package cell

import (
	"bytes"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/table"
)

const (
	// CopyBatch takes about 0.5 ms. A record costs its size plus recordCost, and a result resultCost.
	copyBatchCost = 512 << 10
	recordCost    = 384
	resultCost    = 96
)

// Divider builds the child of a split from its parent, in short steps between the entries of
// the parent. It may start before the split, which then has almost nothing left to copy.
type Divider struct {
	parent, child *Cell
	// The records below nextKey are copied; all are if it is nil.
	nextKey []byte
	// copiedCounts holds the number of copied results of each bucket.
	copiedCounts map[int64]int
	// state is the first state of the child; nil before the split.
	state *State
}

// NewDivider returns a Divider for keys, which end where the cell ends or ended before a split.
// hashSeed is as for Restore. The Divider ends with Finish or Release.
func (c *Cell) NewDivider(keys keyspace.Range, hashSeed uint64) *Divider {
	memory := c.results.memory
	child := &Cell{keys: keys, table: table.New(hashSeed, memory), results: resultSet{hashSeed: hashSeed, memory: memory}}
	return &Divider{parent: c, child: child, nextKey: keys.Start, copiedCounts: make(map[int64]int)}
}

// GetRange returns the keys of the child.
func (d *Divider) GetRange() keyspace.Range { return d.child.keys }

// GetMemoryBytes returns the size of what has been copied.
func (d *Divider) GetMemoryBytes() int64 { return d.child.GetMemoryBytes() }

// HandleVersion must receive every version that the parent applies before the split.
func (d *Divider) HandleVersion(version *record.Record) {
	if !d.child.keys.Contains(version.Key) || d.nextKey != nil && bytes.Compare(version.Key, d.nextKey) >= 0 {
		return
	}
	d.copyVersion(version)
}

func (d *Divider) copyVersion(version *record.Record) {
	d.child.copyVersion(version, d.parent.findCommitDelay(version))
}

// SetState takes over the state that Cell.ApplySplit has returned for the child.
func (d *Divider) SetState(state *State) {
	d.state = state
	d.child.timing.slowCommits = d.parent.timing.slowCommits
	d.child.timing.slowRevision = d.parent.timing.slowRevision
}

// CopyBatch copies some records or results, and reports whether it has caught up with the parent.
func (d *Divider) CopyBatch() (isCaughtUp bool) {
	remainingCost := copyBatchCost
	if start := d.nextKey; start != nil {
		d.nextKey = nil
		for row := range d.parent.table.Scan(keyspace.Range{Start: start, End: d.child.keys.End}) {
			if remainingCost <= 0 {
				d.nextKey = bytes.Clone(row.Key)
				return false
			}
			d.copyVersion(row)
			remainingCost -= recordCost*getSplitCostFactor(row) + len(row.Key) + len(row.Value)
		}
	}
	state := d.state
	if state == nil {
		state = d.parent.CaptureState()
		defer state.Release()
	}
	d.child.results.dropExpired(state.Revision)
	for _, log := range state.results {
		// A bucket that is expired in the child would be copied again.
		number := log.bucket.number
		if number < state.Revision>>bucketBits {
			continue
		}
		index := d.copiedCounts[number]
		for ; index < log.results.GetLength() && remainingCost > 0; index++ {
			remainingCost -= resultCost + d.child.results.copyResult(&log, index)
		}
		if d.copiedCounts[number] = index; index < log.results.GetLength() {
			return false
		}
	}
	return true
}

func (l *resultLog) getRequestKey(index int) RequestKey {
	stored := l.results.GetElement(index)
	deadline := l.bucket.number<<bucketBits | int64(stored.deadlineOffset)
	return RequestKey{ID: stored.id, Deadline: deadline, fingerprint: stored.getFingerprint()}
}

// copyResult adds the result at index of log, and returns the size of its payload.
func (s *resultSet) copyResult(log *resultLog, index int) int {
	stored := log.results.GetElement(index)
	request := log.getRequestKey(index)
	outcome := stored.getOutcome()
	if !stored.code.hasPayload() {
		s.addOutcome(&request, outcome)
		return 0
	}
	payload := log.payloads.getPayload(stored.detail)
	s.addOutcomeWithPayload(&request, 0, outcome, payload)
	return len(payload)
}

// Finish returns the child. CopyBatch must have caught up after SetState.
func (d *Divider) Finish() *Cell {
	d.child.revision, d.child.keyGroups = d.state.Revision, d.state.KeyGroups
	d.child.expiry = d.state.expiry
	d.child.splits = d.state.Splits
	d.child.merge = d.state.merge
	d.child.isFrozen = d.state.merge.IsFrozen()
	d.child.commits = d.state.commits.BuildState()
	d.child.lostIntervals = d.state.lostIntervals
	d.child.lineage = d.state.lineage
	d.state.Release()
	return d.child
}

// Release discards the child.
func (d *Divider) Release() {
	if d.state != nil {
		d.state.Release()
	}
	d.child.Release()
}
