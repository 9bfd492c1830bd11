package feed

import (
	"bytes"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/storage/history"
)

// A key in doubt stops every page whose range contains it, and a tail reads the hull of its members. Such a tail is
// therefore divided into partitions: the members below the key, those that contain it, and those above it.

// minPartitionAge is how long a partition without a key in doubt lasts. Its members then try the tail of their cell again.
const minPartitionAge = 2 * time.Second

// partition identifies one of the tails of a cell. It is zero for the tail that cursors join first.
type partition struct {
	key string
	// side is negative below key, positive above it, and 0 for the members that contain it.
	side int
}

func (c *cursor) findPartition(key []byte) partition {
	if c.keys.Contains(key) {
		return partition{key: string(key)}
	}
	return partition{key: string(key), side: bytes.Compare(c.keys.Start, key)}
}

// updatePartitions follows each page of t. inDoubt is that of the page.
func (t *tail) updatePartitions(inDoubt *history.InDoubtKey) {
	t.inDoubt, t.inDoubtAt = inDoubt, t.hub.now
	if inDoubt == nil && (t.key.partition == partition{} || t.hub.now-t.createdAt < minPartitionAge) {
		return
	}
	t.updateMembers()
	for _, c := range t.members.cursors {
		var target partition
		if inDoubt != nil {
			target = c.findPartition(inDoubt.Key)
		}
		if c.tail == t && target != t.key.partition {
			c.route = t.route
			c.setState(statePaused)
			t.hub.joinPartition(c, target)
		}
	}
}

// awaitsDeletion reports whether s waits for a large etcd deletion that is making progress.
func (s *subscription) awaitsDeletion() bool { return s.findInDoubtError().IsEtcdDeletionRunning() }

// findInDoubtError returns the error for the first key in doubt that stops a cursor of s below its limit, or nil.
func (s *subscription) findInDoubtError() *cutlinev1.Error {
	for _, c := range s.cursors {
		if c.tail == nil || c.tail.inDoubt == nil || c.position >= c.limit {
			continue
		}
		if inDoubt := c.tail.inDoubt; c.keys.Contains(inDoubt.Key) {
			hub := s.consumer.hub
			isProgressing := inDoubt.IsProgressing && hub.now-c.tail.inDoubtAt < watchStallTimeout
			return apimodel.NewInDoubtError(hub.config.GetDirectory(), inDoubt.Key, inDoubt.HomeKey, isProgressing)
		}
	}
	return nil
}
