package client

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/freshness"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func findKeyRevision(c *Client, key string) int64 {
	return c.findOwnRevision(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)})
}

func findRangeRevision(c *Client, keys Range) int64 {
	return c.findOwnRevision(&cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: []byte(keys.Start), End: []byte(keys.End),
	})
}

func TestOwnWritesCoverEachKeyAndNoOtherPrefix(t *testing.T) {
	c, random := new(Client), rand.New(rand.NewPCG(1, 1))
	c.trackOwnWrites()
	revisionByKey := map[string]int64{}
	for range 20_000 {
		prefix, index, revision := []string{"dns/", "vm/"}[random.IntN(2)], random.IntN(50_000), 1+random.Int64N(1e9)
		formatKey := func(offset int) []byte { return fmt.Appendf(nil, "%s%06d", prefix, index+offset) }
		write := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: formatKey(0)}
		keyCount := 1
		if random.IntN(10) == 0 {
			keyCount = 20
			write.Type = cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE
			write.End = formatKey(keyCount)
		}
		var prepared cutlinev1.PreparedOperation
		prepared.Prepare(write, 0)
		c.ownWrites.recordOperation(&prepared, revision)
		for offset := range keyCount {
			key := string(formatKey(offset))
			revisionByKey[key] = max(revisionByKey[key], revision)
			if found := findKeyRevision(c, key); found < revisionByKey[key] {
				t.Fatalf("key %q has revision %d after its write; expected at least %d", key, found, revisionByKey[key])
			}
		}
	}
	for key, expected := range revisionByKey {
		if found := min(findKeyRevision(c, key), findRangeRevision(c, Prefix(key[:len(key)-3]))); found < expected {
			t.Fatalf("key %q has revision %d; expected at least %d", key, found, expected)
		}
	}
	if found := findRangeRevision(c, Prefix("policy/")); found != 0 || len(c.ownWrites.ranges) > maxWrittenRangeCount {
		t.Fatalf("an unwritten prefix has revision %d, with %d ranges", found, len(c.ownWrites.ranges))
	}
}

func TestRevocationRaisesOnlyLeasedKeys(t *testing.T) {
	c := new(Client)
	c.ownWrites.recordAttachments((&cutlinev1.PutRequest{Key: []byte("lock"), Lease: 1}).BuildTxn())
	c.ownWrites.recordAttachments((&cutlinev1.PutRequest{Key: []byte("policy"), Lease: 2}).BuildTxn())
	c.ownWrites.recordAttachments((&cutlinev1.PutRequest{Key: []byte("policy"), FenceLease: 1}).BuildTxn())
	c.ownWrites.recordRange(keyspace.NewKeyRange([]byte("policy")), 11)
	c.ownWrites.recordRevocation(1, 20)
	if leased, other := findKeyRevision(c, "lock"), findKeyRevision(c, "policy"); leased != 20 || other != 11 {
		t.Fatalf("the leased key has revision %d, and the other one %d; expected 20 and 11", leased, other)
	}
}

func TestCacheProbeWithPrepareNeedsLaterRevision(t *testing.T) {
	var updater cacheUpdater
	for _, step := range []struct {
		startedAt               time.Duration
		revision, oldestPrepare int64
		// expectedStart is that of the newest proof for a cache at revision, or 0 if there is none.
		expectedStart time.Duration
	}{
		{1, 10, 10, 0},
		{2, 20, 10, 0},
		{3, 30, 15, 1},
		{4, 40, 30, 1},
		{5, 50, math.MaxInt64, 5},
	} {
		updater.addProbe(cacheProbe{
			startedAt: freshness.Instant{Elapsed: step.startedAt}, revision: step.revision, oldestPrepare: step.oldestPrepare,
		}, 0)
		var start time.Duration
		if proof := updater.proofs.FindNewestApplied(step.revision); proof != nil {
			start = proof.StartedAt.Elapsed
		}
		if start != step.expectedStart {
			t.Fatalf("the cache is current at %d after the probe %+v", start, step)
		}
	}
	if proof := updater.proofs.FindNewestApplied(29); proof != nil {
		t.Fatalf("a cache that may lack the transaction has the proof %+v", proof)
	}
}

func TestListReportsHighestRevisionAndThatOfEachPage(t *testing.T) {
	pageRevisions := map[string]int64{"": 20, "m": 10, "t": 30}
	nextKeys := map[string]string{"": "m", "m": "t"}
	c := connectClient(t, startNode(t, &fakeNode{handleOperation: func(list *cutlinev1.Operation) *cutlinev1.Result {
		start := string(list.Key)
		rows := []*cutlinev1.Row{{Key: []byte(start + "a"), Revision: 1}}
		return &cutlinev1.Result{Revision: pageRevisions[start], Rows: rows, NextKey: []byte(nextKeys[start])}
	}}))
	var highest, page int64
	var reported []int64
	for _, err := range c.List(t.Context(), Prefix(""), 0, MinRevision(1), ReportRevision(&highest), ReportPageRevision(&page)) {
		checkError(t, err, nil)
		reported = append(reported, highest, page)
	}
	if actual, expected := fmt.Sprint(reported), "[20 20 20 10 30 30]"; actual != expected {
		t.Errorf("the reported revisions are %s; expected %s", actual, expected)
	}
}

func TestRevocationCoversLeasedWriteWithUnknownOutcome(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	c := connectClient(t, startNode(t, &fakeNode{handleTxn: func(call context.Context) (*cutlinev1.TxnResponse, error) {
		cancel()
		<-call.Done()
		return nil, call.Err()
	}}))
	_, err := c.Put(ctx, "key", nil, WithLease(1))
	checkError(t, err, ErrOutcomeUnknown)
	c.ownWrites.recordRevocation(1, 20)
	if revision := findKeyRevision(c, "key"); revision != 20 {
		t.Errorf("a read of the key requires revision %d; expected 20", revision)
	}
}

func TestResumedRevertCoversKeyThatItOnlyReads(t *testing.T) {
	c := new(Client)
	c.trackOwnWrites()
	run := revertRun{client: c, job: new(Revert), report: func(RevertEntry) error { return nil }}
	run.reportEntries(&cutlinev1.RevertResponse{Entries: []*cutlinev1.RevertEntry{{
		Difference: &cutlinev1.Difference{Key: []byte("key")}, Outcome: cutlinev1.RevertOutcome_REVERT_OUTCOME_UNCHANGED, ReadAt: 20,
	}}})
	if revision := findKeyRevision(c, "key"); revision != 20 {
		t.Errorf("a read of the key requires revision %d; expected 20", revision)
	}
}

func TestWritesAroundReadKeyDoNotRaiseItsRevision(t *testing.T) {
	for name, readsFirst := range map[string]bool{"read before the join": true, "read after the join": false} {
		t.Run(name, func(t *testing.T) {
			const readKey = "services/policy/alice"
			c, random := new(Client), rand.New(rand.NewPCG(1, 1))
			writeKeys := func(revision int64) {
				for range 4 * maxWrittenRangeCount {
					for _, key := range []string{"services/health/web", "services/status/web", fmt.Sprint("r01/", random.Uint64())} {
						c.ownWrites.recordRange(keyspace.NewKeyRange([]byte(key)), revision)
					}
				}
			}
			if !readsFirst {
				writeKeys(10)
			}
			expected := findKeyRevision(c, readKey)
			writeKeys(20)
			if actual, written := findKeyRevision(c, readKey), findKeyRevision(c, "services/health/web"); actual != expected || written != 20 {
				t.Errorf("the read key has revision %d, and a written one %d; expected %d and 20", actual, written, expected)
			}
		})
	}
}

func TestOwnWriteHidesNoLostMinRevision(t *testing.T) {
	const lostRevision = 10
	c := connectClient(t, startNode(t, &fakeNode{handleOperation: func(operation *cutlinev1.Operation) *cutlinev1.Result {
		if !operation.Type.IsWrite() && operation.GetRequiredRevision() == lostRevision {
			return newFailure(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED)
		}
		return &cutlinev1.Result{Revision: 100}
	}}))
	_, err := c.Put(t.Context(), "other", nil)
	checkError(t, err, nil)
	_, err = c.Get(t.Context(), "key", MinRevision(lostRevision))
	checkError(t, err, ErrExpired)
}
