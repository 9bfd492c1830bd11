package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/twophase"
)

// A checkpoint ends the replay of the entries before it, so it takes over their committedParts. They depend on the
// directory and the other cells of the node, and therefore precede the cell.State instead of being a part of it.

const (
	// savedPartsMarker is no format version or marker of a cell.State. It needs directory.FeatureLevelCorrectedApply.
	savedPartsMarker = 0x9c
	// maxSavedPartBytes bounds the parts in one checkpoint. It is twice what the plan of a recovery lists.
	maxSavedPartBytes = 2 << 20
)

// stateWithParts is the state of a checkpoint of a cell that takes part in transactions across cells.
type stateWithParts struct {
	state *cell.State
	// parts is complete above completeAfter, except for what its queues have dropped.
	parts         *committedParts
	completeAfter int64
}

// addCommittedParts returns what a checkpoint with state stores. It is safe for concurrent use.
func (r *replica) addCommittedParts(state *cell.State) io.WriterTo {
	cluster := r.manager.cluster.Load()
	if cluster == nil || cluster.FeatureLevel < directory.FeatureLevelCorrectedApply ||
		!slices.ContainsFunc(cluster.ListCrossCellKeys(), state.Range.Overlaps) {
		return state
	}
	return &stateWithParts{state: state, parts: r.manager.committedParts.selectParts(state.Range), completeAfter: r.loadedRevision}
}

// selectParts returns a copy of c with the last maxSavedPartBytes of the parts in keys.
func (c *committedParts) selectParts(keys keyspace.Range) *committedParts {
	selected := &committedParts{queues: make(map[directory.GroupID]*partQueue)}
	c.mutex.Lock()
	queues := make(map[directory.GroupID]partQueue, len(c.queues))
	for id, queue := range c.queues {
		queues[id] = *queue
	}
	c.mutex.Unlock()
	for id, queue := range queues {
		queue.parts = slices.DeleteFunc(slices.Clone(queue.parts), func(part *twophase.CommittedPart) bool { return !keys.Contains(part.Key) })
		if len(queue.parts) > 0 || queue.droppedThrough > 0 {
			selected.mergeQueue(id, &queue)
		}
	}
	for selected.sizeBytes > maxSavedPartBytes {
		selected.shortenLargestQueue()
	}
	return selected
}

// mergeQueue adds the content of added to the queue with id. It changes no element of an earlier slice of parts.
func (c *committedParts) mergeQueue(id directory.GroupID, added *partQueue) {
	merged := &partQueue{parts: added.parts, keys: added.keys, droppedThrough: added.droppedThrough}
	if queue := c.queues[id]; queue != nil {
		merged.parts = slices.Concat(queue.parts, added.parts)
		merged.keys, merged.droppedThrough = queue.keys.Extend(added.keys), max(queue.droppedThrough, added.droppedThrough)
		c.sizeBytes -= queue.sizeBytes
	}
	compareParts := func(left, right *twophase.CommittedPart) int {
		return cmp.Or(cmp.Compare(left.Revision, right.Revision), bytes.Compare(left.Key, right.Key))
	}
	slices.SortFunc(merged.parts, compareParts)
	merged.parts = slices.CompactFunc(merged.parts, func(left, right *twophase.CommittedPart) bool { return compareParts(left, right) == 0 })
	for _, part := range merged.parts {
		merged.sizeBytes += part.GetMemoryBytes()
	}
	c.queues[id] = merged
	c.sizeBytes += merged.sizeBytes
}

// addSavedParts takes over the queues of saved.
func (c *committedParts) addSavedParts(saved *committedParts) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queues == nil {
		c.queues = make(map[directory.GroupID]*partQueue)
	}
	for id, queue := range saved.queues {
		c.mergeQueue(id, queue)
	}
	for c.sizeBytes > maxCommittedPartBytes {
		c.shortenLargestQueue()
	}
}

// WriteTo writes the input of cutSavedParts.
func (s *stateWithParts) WriteTo(writer io.Writer) (int64, error) {
	buffer := codec.AppendUint(codec.AppendInt([]byte{savedPartsMarker}, s.completeAfter), uint64(len(s.parts.queues)))
	for _, id := range slices.Sorted(maps.Keys(s.parts.queues)) {
		queue := s.parts.queues[id]
		buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendUint(buffer, uint64(id)), queue.keys.Start), queue.keys.End)
		buffer = codec.AppendUint(codec.AppendInt(buffer, queue.droppedThrough), uint64(len(queue.parts)))
		for _, part := range queue.parts {
			buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendInt(buffer, part.Revision), part.Key), part.HomeKey)
			buffer = codec.AppendUint(buffer, uint64(len(part.PartKeys)))
			for _, key := range part.PartKeys {
				buffer = codec.AppendBytes(buffer, key)
			}
		}
	}
	prefixBytes, err := writer.Write(buffer)
	if err != nil {
		return int64(prefixBytes), err
	}
	stateBytes, err := s.state.WriteTo(writer)
	return int64(prefixBytes) + stateBytes, err
}

// cutSavedParts returns the encoded cell.State of a checkpoint. saved is nil if no parts precede it, and has no state.
func cutSavedParts(encoded []byte) (saved *stateWithParts, state []byte, _ error) {
	if len(encoded) == 0 || encoded[0] != savedPartsMarker {
		return nil, encoded, nil
	}
	reader := codec.NewReader(encoded[1:])
	readKey := func() []byte { return bytes.Clone(reader.ReadBytes()) }
	saved = &stateWithParts{completeAfter: reader.ReadInt(), parts: &committedParts{queues: make(map[directory.GroupID]*partQueue)}}
	for range reader.ReadCount() {
		id := directory.GroupID(reader.ReadUint())
		queue := &partQueue{keys: keyspace.Range{Start: readKey(), End: readKey()}, droppedThrough: reader.ReadInt()}
		for range reader.ReadCount() {
			part := &twophase.CommittedPart{Revision: reader.ReadInt(), Key: readKey(), HomeKey: readKey()}
			for range reader.ReadCount() {
				part.PartKeys = append(part.PartKeys, readKey())
			}
			queue.parts = append(queue.parts, part)
		}
		saved.parts.queues[id] = queue
	}
	if err := reader.Err(); err != nil {
		return nil, nil, fmt.Errorf("committed parts in a state of %d bytes: %w", len(encoded), err)
	}
	return saved, reader.ReadRest(), nil
}

// restoreCommittedParts gives the node the parts in the checkpoint from which r was loaded. It must precede Start.
func (r *replica) restoreCommittedParts(saved *stateWithParts) {
	if saved != nil {
		r.manager.committedParts.addSavedParts(saved.parts)
		r.loadedRevision = saved.completeAfter
	}
}
