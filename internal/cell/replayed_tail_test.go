package cell

import (
	"fmt"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/storage/arena"
	"github.com/muralto/cutline/internal/twophase"
)

// lossEntryCases has each form of a loss entry. The first is that of logs from before FeatureLevelCorrectedApply.
var lossEntryCases = []struct {
	name        string
	encodeEntry func(lostThrough int64) []byte
	keepsResult bool
}{
	{"release 0.4", EncodeLossEntry, false},
	{"unacknowledged tail", func(lostThrough int64) []byte { return EncodeExactLossEntry(lostThrough, false) }, false},
	{"deferred", func(lostThrough int64) []byte { return EncodeExactLossEntry(lostThrough, true) }, true},
}

func (h *stepHarness) applyLossEntry(owner *expiryHarness, entry []byte) {
	h.t.Helper()
	err := owner.cell.Apply(entry, owner)
	h.require(err == nil, "apply the loss entry: %v", err)
}

func TestReplayedDecideGetsResultOfItsEpoch(t *testing.T) {
	for _, loss := range lossEntryCases {
		t.Run(loss.name, func(t *testing.T) {
			h := newStepHarness(t)
			replayed := h.startTransfer("a", "t/1/a").prepareParts()
			late := h.startTransfer("b", "t/2/b").prepareParts()
			lostThrough := h.home.now + second
			h.applyLossEntry(h.home, loss.encodeEntry(lostThrough))
			isAborted := twophase.Verdict(replayed.sendDecide().Counter) == twophase.Aborted
			h.require(isAborted != loss.keepsResult, "whether the replayed Decide is aborted is %t", isAborted)
			h.home.now = lostThrough + 1
			h.requireVerdict(late.sendDecide(), twophase.Aborted)
		})
	}
}

func TestReplayedEtcdWriteKeepsItsRevision(t *testing.T) {
	for _, loss := range lossEntryCases {
		t.Run(loss.name, func(t *testing.T) {
			h := newNamespaceHarness(t, 1<<20)
			h.execute(newEtcdTxn(newEtcdPut("a", "1", 0)))
			lostThrough := h.now + time.Minute.Microseconds()
			h.applyEntry(loss.encodeEntry(lostThrough))
			replayed := h.execute(newEtcdTxn(newEtcdPut("b", "2", 0))).Revision
			if (replayed == 3) != loss.keepsResult {
				t.Fatalf("the replayed put has revision %d", replayed)
			}
			h.now = lostThrough + 1
			if reopened := h.execute(&namespace.Request{Kind: namespace.KindPurge}).Revision; reopened <= lostThrough {
				t.Fatalf("the namespace continues at revision %d; expected one above %d", reopened, lostThrough)
			}
			h.requireKeys(0, fmt.Sprintf("a=1@2 b=2@%d", replayed))
		})
	}
}

func TestOnlyKeysInDoubtLoseRevisionsOfSource(t *testing.T) {
	h := newStepHarness(t)
	const intentCount = 3 * maxInDoubtRangeCount
	for index := range intentCount {
		h.startTransfer("a", fmt.Sprintf("t/%03d/a", index)).prepareParts()
	}
	// The second recovery finds the same intents.
	for range 2 {
		keptRevision := h.putKey("x", "kept").Revision
		lostThrough := keptRevision + clock.MaxSkew
		h.applyLossEntry(h.part, EncodeExactLossEntry(lostThrough, true))
		restored, err := Restore(h.part.cell.CaptureState().Encode(), 1, new(arena.Arena))
		h.require(err == nil, "restore the state: %v", err)
		intervals := restored.ListLostIntervals()
		h.require(directory.AreLostIntervalsEqual(intervals, h.part.cell.ListLostIntervals()), "the restored intervals are %v", intervals)
		h.require(len(intervals[0].InDoubt) <= maxInDoubtRangeCount, "the interval has %d ranges", len(intervals[0].InDoubt))
		isLost := func(key string, revision int64) bool {
			lost, _ := directory.FindNextLostInterval(intervals, revision)
			return lost.NarrowTo(keyspace.NewKeyRange([]byte(key))).Contains(revision)
		}
		h.require(!isLost("x", keptRevision) && isLost("x", keptRevision+1), "the intervals of an unlocked key are wrong: %v", intervals)
		for index := range intentCount {
			key := fmt.Sprintf("t/%03d/a", index)
			h.require(isLost(key, keptRevision), "key %q keeps revision %d: %v", key, keptRevision, intervals)
		}
		h.part.now = lostThrough + 1
	}
}
