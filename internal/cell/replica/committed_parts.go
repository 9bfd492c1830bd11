package replica

import (
	"maps"
	"slices"
	"sync"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/twophase"
)

// maxCommittedPartBytes bounds the committedParts of a node.
const maxCommittedPartBytes = 16 << 20

// committedParts holds the last parts of transactions that the replicas of a node have applied, so that the plan of a
// recovery can name those whose other parts it loses.
//
// It has a queue for the cell of each other part, and shortens only the largest. A lost cell takes part in no further
// transaction, so its last ones remain however long its recovery takes.
type committedParts struct {
	mutex     sync.Mutex
	queues    map[directory.GroupID]*partQueue
	sizeBytes int
}

type partQueue struct {
	parts     []*twophase.CommittedPart
	sizeBytes int
	// keys covers every range that the cell has had. No part above droppedThrough has been dropped.
	keys           keyspace.Range
	droppedThrough int64
}

// HandleCommittedPart implements cell.CommitObserver.
func (r *replica) HandleCommittedPart(part *twophase.CommittedPart) {
	r.manager.committedParts.addPart(part, r.manager.cluster.Load())
}

// addPart puts part into one queue for all keys while cluster is nil.
func (c *committedParts) addPart(part *twophase.CommittedPart, cluster *directory.Directory) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queues == nil {
		c.queues = make(map[directory.GroupID]*partQueue)
	}
	for _, key := range part.ListPartnerKeys() {
		partner := new(directory.Cell)
		if cluster != nil {
			partner = &cluster.Cells[cluster.FindCellIndex(key)]
		}
		queue := c.queues[partner.ID]
		if queue == nil {
			queue = &partQueue{keys: partner.Range}
			c.queues[partner.ID] = queue
		}
		if count := len(queue.parts); count == 0 || queue.parts[count-1] != part {
			queue.keys = queue.keys.Extend(partner.Range)
			queue.parts = append(queue.parts, part)
			queue.sizeBytes += part.GetMemoryBytes()
			c.sizeBytes += part.GetMemoryBytes()
		}
	}
	for c.sizeBytes > maxCommittedPartBytes {
		c.shortenLargestQueue()
	}
}

// shortenLargestQueue drops the oldest quarter of that queue.
func (c *committedParts) shortenLargestQueue() {
	var largest *partQueue
	for _, id := range slices.Sorted(maps.Keys(c.queues)) {
		if queue := c.queues[id]; largest == nil || queue.sizeBytes > largest.sizeBytes {
			largest = queue
		}
	}
	droppedCount := len(largest.parts)/4 + 1
	for _, part := range largest.parts[:droppedCount] {
		largest.droppedThrough = max(largest.droppedThrough, part.Revision)
		largest.sizeBytes -= part.GetMemoryBytes()
		c.sizeBytes -= part.GetMemoryBytes()
	}
	largest.parts = slices.Clone(largest.parts[droppedCount:])
}

// ListCommittedParts returns the parts above lostAfter that the replicas of this node have applied, and whose
// transaction has another part in lostKeys. isComplete is false if the node has dropped some.
func (m *Manager) ListCommittedParts(lostKeys keyspace.Range, lostAfter int64) (_ []*twophase.CommittedPart, isComplete bool) {
	return m.committedParts.listParts(lostKeys, lostAfter)
}

func (c *committedParts) listParts(lostKeys keyspace.Range, lostAfter int64) (parts []*twophase.CommittedPart, isComplete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isComplete = true
	for _, id := range slices.Sorted(maps.Keys(c.queues)) {
		queue := c.queues[id]
		if !queue.keys.Overlaps(lostKeys) {
			continue
		}
		isComplete = isComplete && queue.droppedThrough <= lostAfter
		for _, part := range queue.parts {
			if part.Revision > lostAfter && slices.ContainsFunc(part.ListPartnerKeys(), lostKeys.Contains) {
				parts = append(parts, part)
			}
		}
	}
	return parts, isComplete
}

// ListLoadedRevisions returns the revision of each local replica through which ListCommittedParts may lack its parts,
// or those of a cell that it has absorbed.
func (m *Manager) ListLoadedRevisions() map[directory.GroupID]int64 {
	revisions := make(map[directory.GroupID]int64)
	for id, hosted := range m.registry.Load().byID {
		revisions[id] = hosted.loadedRevision
		for _, split := range hosted.ListSplits() {
			if split.Merge != nil {
				revisions[id] = max(revisions[id], split.Revision)
			}
		}
	}
	return revisions
}
