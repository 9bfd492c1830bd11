package feed

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func formatKey(number int) []byte { return fmt.Appendf(nil, "key-%03d", number) }

func TestRangeIndexFindsContainingCursors(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		// With a long middle part, many abbreviated keys are equal.
		formatKey := func(number int) []byte {
			return fmt.Appendf(nil, "key-%02d%s%d", number/10, strings.Repeat("-", int(seed%2*8)), number%10)
		}
		var cursors []*cursor
		for range 1 + random.IntN(40) {
			start := random.IntN(100)
			c := &cursor{keys: keyspace.Range{Start: formatKey(start), End: formatKey(start + 1 + random.IntN(1<<random.IntN(7)))}}
			if cursors = append(cursors, c); random.IntN(30) == 0 {
				c.keys.End = nil
			}
		}
		index := newRangeIndex(slices.Concat(cursors, cursors[:1]))
		maxOverlap := 0
		for number := range 200 {
			key, visitCounts := formatKey(number), map[*cursor]int{}
			index.visitContaining(key, func(c *cursor) { visitCounts[c]++ })
			maxOverlap = max(maxOverlap, len(visitCounts))
			for _, c := range cursors {
				if isContained := c.keys.Contains(key); isContained != (visitCounts[c] == 1) || visitCounts[c] > 1 || isContained && !index.getHull().Contains(key) {
					t.Fatalf("seed %d: key %q visits %v %d times, with hull %v", seed, key, c.keys, visitCounts[c], index.getHull())
				}
			}
		}
		if index.maxOverlap != maxOverlap {
			t.Fatalf("seed %d: maxOverlap is %d; expected %d", seed, index.maxOverlap, maxOverlap)
		}
	}
}

func compareChanges(a, b *cutlinev1.Change) int {
	return cmp.Or(cmp.Compare(a.Revision, b.Revision), bytes.Compare(a.Key, b.Key))
}

const lastRevision = 6

// newRandomSubscription returns cursors whose changes share few revisions, and all changes in order.
func newRandomSubscription(random *rand.Rand) (s *subscription, changes []*cutlinev1.Change) {
	const keysPerCursor = 10
	s, value := &subscription{consumer: &consumer{hub: new(Hub)}}, make([]byte, cutlinev1.MaxValueBytes)
	for index := range 1 + random.IntN(5) {
		c := &cursor{subscription: s, position: lastRevision, limit: math.MaxInt64}
		c.keys = keyspace.Range{Start: formatKey(index * keysPerCursor), End: formatKey((index + 1) * keysPerCursor)}
		for revision := int64(1); revision <= lastRevision; revision++ {
			for offset := range keysPerCursor {
				if random.IntN(3) == 0 {
					c.addChange(&cutlinev1.Change{Key: formatKey(index*keysPerCursor + offset), Revision: revision, Value: value[:1<<random.IntN(21)]})
				}
			}
		}
		s.cursors, changes = append(s.cursors, c), append(changes, c.queue...)
	}
	s.keys = keyspace.Range{Start: formatKey(0), End: s.cursors[len(s.cursors)-1].keys.End}
	slices.SortFunc(changes, compareChanges)
	return s, changes
}

// queueChanges moves the first changeCount of unread to the queue of c, as a page that may end within a revision.
func queueChanges(c *cursor, unread []*cutlinev1.Change, changeCount int) []*cutlinev1.Change {
	changeCount = min(changeCount, len(unread))
	for _, change := range unread[:changeCount] {
		c.addChange(change)
	}
	c.position = lastRevision
	c.nextKey = nil
	if changeCount < len(unread) {
		next := unread[changeCount]
		c.position = next.Revision - 1
		if unread[changeCount-1].Revision == next.Revision {
			c.nextKey = next.Key
		}
	}
	return unread[changeCount:]
}

func TestTokenDescribesExactlyTheDeliveredChanges(t *testing.T) {
	dividedRevisionCount := 0
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 1))
		s, expected := newRandomSubscription(random)
		tokens := newTokenCodec(watchToken, &directory.Directory{ClusterID: "cluster"}, s.keys)
		var delivered []*cutlinev1.Change
		// With the lower seeds, the first page of each cursor has all its changes.
		pageChangeCount := math.MaxInt
		if seed >= 300 {
			pageChangeCount = 1 + int(seed%4)
		}
		unread := make([][]*cutlinev1.Change, len(s.cursors))
		for index, c := range s.cursors {
			unread[index] = c.queue
			c.queue = nil
			c.addQueueBytes(-c.queueBytes)
		}
		for hasMore := true; hasMore || len(slices.Concat(unread...)) > 0; {
			for index, c := range s.cursors {
				if len(c.queue) == 0 {
					unread[index] = queueChanges(c, unread[index], pageChangeCount)
				}
			}
			remainingBytes, start := 1<<random.IntN(20), len(delivered)
			delivered, hasMore = s.takeChanges(delivered, s.getFrontier(), &remainingBytes)
			if size := (&cutlinev1.WatchUpdate{Changes: delivered[start:]}).SizeVT(); size >= cutlinev1.MaxBatchBytes {
				t.Fatalf("seed %d: an update has %d bytes", seed, size)
			}
			if hasMore && expected[len(delivered)].Revision == delivered[len(delivered)-1].Revision {
				dividedRevisionCount++
			}
			_, positions, err := tokens.decodeToken(tokens.appendToken(nil, 0, s.appendDelivered(nil)), math.MaxInt)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			for index, change := range expected {
				part := positions[sort.Search(len(positions), func(index int) bool { return bytes.Compare(positions[index].start, change.Key) > 0 })-1]
				if isDelivered := index < len(delivered); isDelivered != (change.Revision <= part.position) || !isDelivered && change.Revision <= s.getDelivered() {
					t.Fatalf("seed %d: change %d of %q at revision %d has position %d after %d changes", seed, index, change.Key, change.Revision, part.position, len(delivered))
				}
			}
		}
		if !slices.Equal(delivered, expected) || s.consumer.queueBytes != 0 {
			t.Fatalf("seed %d: %d changes were delivered out of order or of %d, and %d bytes remain", seed, len(delivered), len(expected), s.consumer.queueBytes)
		}
	}
	if dividedRevisionCount == 0 {
		t.Fatal("no revision was divided between updates")
	}
}

func TestTokenOfAnotherFeedIsInvalid(t *testing.T) {
	keys := keyspace.NewPrefixRange([]byte("policy/"))
	issuer := newTokenCodec(watchToken, &directory.Directory{ClusterID: "cluster"}, keys)
	token := issuer.appendToken(nil, 0, []rangePosition{{keys.Start, 7}})
	for name, tokens := range map[string]tokenCodec{
		"kind":    newTokenCodec(changesToken, &directory.Directory{ClusterID: "cluster"}, keys),
		"cluster": newTokenCodec(watchToken, &directory.Directory{ClusterID: "other"}, keys),
		"restore": newTokenCodec(watchToken, &directory.Directory{ClusterID: "cluster", Restore: &directory.Restore{FirstCut: 5}}, keys),
		"range":   newTokenCodec(watchToken, &directory.Directory{ClusterID: "cluster"}, keyspace.Range{}),
	} {
		if _, _, err := tokens.decodeToken(token, math.MaxInt); err.GetCode() != cutlinev1.ErrorCode_ERROR_CODE_INVALID {
			t.Errorf("a token of another %s gave error %v", name, err)
		}
	}
	for length := range token {
		if _, _, err := issuer.decodeToken(token[:length], math.MaxInt); err == nil {
			t.Errorf("the first %d bytes of a token are valid", length)
		}
	}
}

func FuzzToken(f *testing.F) {
	tokens := newTokenCodec(watchToken, &directory.Directory{ClusterID: "cluster"}, keyspace.NewPrefixRange([]byte("key-")))
	token := tokens.appendToken(nil, 3, []rangePosition{{tokens.keys.Start, 7}, {formatKey(1), 9}})
	f.Add(token[:len(token)-tokenChecksumBytes])
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, positions, _ := tokens.decodeToken(tokens.appendChecksum(slices.Clone(payload), 0), math.MaxInt)
		for index, part := range positions {
			if !tokens.keys.Contains(part.start) || part.position < 0 || index > 0 && bytes.Compare(positions[index-1].start, part.start) >= 0 {
				t.Fatalf("part %d of %v is invalid", index, positions)
			}
		}
	})
}
