package history

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// fillGap takes the steps of a replica that has copied complete, and has applied all its versions.
func (r *copiedReplica) fillGap(complete *checkpoint.Store) error {
	r.history.PrepareFill(complete.GetManifest())
	r.flushHistory()
	version := complete.Acquire()
	defer version.Release()
	err := r.history.FillGap(version)
	requireSuccess(r, r.fileSystem.RemoveAll(copyPath))
	return err
}

// checkIncompleteReads requires that each read is exact or fails with ErrIncomplete, and the latter only in the gap.
func (s *intentScenario) checkIncompleteReads(replica *harness) {
	view, gap, resolved := replica.history.NewView(), replica.history.GetGap(), s.getResolvedRevision(s.keys)
	defer view.Release()
	for _, position := range append([]int64{s.floor, resolved, s.choosePosition(), s.choosePosition()}, s.pinned...) {
		if position > resolved {
			continue
		}
		requireIncomplete := func(err error, isRetained bool) {
			if err != nil && (!errors.Is(err, ErrIncomplete) || isRetained && position >= gap.Before) {
				s.Fatalf("read at %d with floor %d and gap %+v: %v", position, s.floor, gap, err)
			}
		}
		requireIncomplete(replica.checkRead(view, s.keys, position), position >= s.floor || slices.Contains(s.pinned, position))
		_, err := view.ReadChanges(ChangeQuery{After: position, MaxBytes: 1 << 20}, resolved)
		requireIncomplete(err, position >= s.floor)
	}
}

// Three replicas flush and collect independently. One starts from the head of another, with or without its own files, and
// fills its gap from either, while all continue.
func TestFilledGapsAgainstModel(t *testing.T) {
	var fillCount, partialFillCount, expiredGapCount atomic.Int64
	t.Cleanup(func() {
		if fillCount.Load() < 100 || partialFillCount.Load() < 20 || expiredGapCount.Load() < 10 {
			t.Errorf("%d gaps were filled, %d of them after own files, and %d have expired",
				fillCount.Load(), partialFillCount.Load(), expiredGapCount.Load())
		}
	})
	runIntentSeeds(t, 100, func(t *testing.T, s *intentScenario, config Config) {
		s.setHarness(newHarness(t, s.memory, config))
		config.MinBaseIntervalBytes = 1 << (3 * s.random.IntN(4))
		replicas := []*copiedReplica{newCopiedReplica(t, config), newCopiedReplica(t, config), newCopiedReplica(t, config)}
		runSteps := func(maxStepCount int, running ...*copiedReplica) {
			for range s.random.IntN(maxStepCount) {
				s.applyCommands()
				for _, replica := range running {
					if replica.applyVersions(s.harness); s.random.IntN(2) == 0 {
						replica.flushHistory()
					}
					if s.random.IntN(2) == 0 {
						replica.runMaintenance(s.floor, s.pinned...)
					}
					if s.random.IntN(16) == 0 {
						replica.reopenHistory(replica.fileSystem)
					}
					if replica.history.GetGap().IsOpen() {
						s.checkIncompleteReads(replica.harness)
					} else {
						s.checkResolvedReads(replica.harness)
					}
				}
			}
			for _, replica := range running {
				replica.applyVersions(s.harness)
			}
		}
		for range 6 {
			s.random.Shuffle(len(replicas), func(left, right int) { replicas[left], replicas[right] = replicas[right], replicas[left] })
			receiver, peers := replicas[0], replicas[1:]
			runSteps(8, replicas...)
			runSteps(20, peers...)
			peers[0].flushHistory()
			receiver.installCopy(peers[0].harness, checkpoint.ScopeCurrent, s.random.IntN(3) > 0, s.random.IntN(2) == 0)
			hadGap := receiver.history.GetGap().IsOpen()
			runSteps(6, replicas...)
			if hadGap && !receiver.history.GetGap().IsOpen() {
				expiredGapCount.Add(1)
			}
			for gap := receiver.history.GetGap(); gap.IsOpen(); gap = receiver.history.GetGap() {
				source := peers[s.random.IntN(2)]
				source.flushHistory()
				complete, _ := receiver.fetchCheckpoint(source.harness, checkpoint.ScopeGap, true, true)
				runSteps(6, replicas...)
				if err := receiver.fillGap(complete); !errors.Is(err, errUnresolvedHead) {
					requireSuccess(t, err)
				}
				if fillCount.Add(1); gap.After > 0 {
					partialFillCount.Add(1)
				}
			}
			for range 10 {
				s.checkResolvedReads(receiver.harness)
			}
		}
	})
}

// The first source may have collected all files from before a merge of cells, which the second one still has.
func TestFilledGapHidesKeysFromBeforeMerge(t *testing.T) {
	filledCount := 0
	for seed := range uint64(100) {
		s := &mergeScenario{random: rand.New(rand.NewPCG(seed, 0)), fileSystem: memoryfs.New()}
		s.harness = newHarness(t, s.fileSystem, Config{MinBaseIntervalBytes: 200, BlockBytes: 128})
		s.writeVersions()
		for stepCount := 0; stepCount < 150 || s.right != nil; stepCount++ {
			s.runStep()
		}
		s.flushHistory()
		first, receiver := newCopiedReplica(t, s.config), newCopiedReplica(t, s.config)
		first.installCopy(s.harness, checkpoint.ScopeWhole, false, false)
		first.runMaintenance(s.revision + minRewriteAge)
		first.flushHistory()
		receiver.installCopy(first.harness, checkpoint.ScopeWhole, false, false)
		head, _ := receiver.history.layout.Load().findHeadChain()
		requireSuccess(t, receiver.history.storeGap(Gap{Before: head.getBaseRevision()}))
		if len(receiver.history.absorbed.spans) < len(s.history.absorbed.spans) {
			filledCount++
		}
		complete, _ := receiver.fetchCheckpoint(s.harness, checkpoint.ScopeGap, true, false)
		requireSuccess(t, receiver.fillGap(complete))
		s.harness = receiver.harness
		for range 10 {
			s.checkHistory()
		}
	}
	if filledCount < 20 {
		t.Fatalf("only %d receivers have lacked the spans of a merge", filledCount)
	}
}

// newIncompleteReplica returns a copy of the head of source, which has written "key" at the revisions 1 to 40.
func newIncompleteReplica(t *testing.T) (source, receiver *copiedReplica) {
	config := Config{MinBaseIntervalBytes: 1}
	source, receiver = newCopiedReplica(t, config), newCopiedReplica(t, config)
	for range 40 {
		source.writeKey("key", source.drawValue(1000))
		source.flushHistory()
		source.runMaintenance(0)
	}
	if fetchedBytes := receiver.installCopy(source.harness, checkpoint.ScopeCurrent, false, false); fetchedBytes > 5000 {
		t.Fatalf("the copy of one row of 1000 bytes has %d bytes", fetchedBytes)
	}
	return source, receiver
}

// These reads treat a collected version as absent or as expired, and return no error for it.
func TestGapFailsReadsThatOmitCollectedVersions(t *testing.T) {
	_, receiver := newIncompleteReplica(t)
	view, key := receiver.history.NewView(), keyspace.NewKeyRange([]byte("key"))
	defer view.Release()
	_, versionsErr := view.ReadKeyVersions(ChangeQuery{Range: key, MaxBytes: 1 << 20}, 40, []int64{10}, 40)
	_, remainingErr := view.ReadRemainingKeyVersions(ChangeQuery{Range: key, MaxBytes: 1 << 20}, 5, nil, 40)
	searchErr := view.SearchWrites([][]byte{key.Start}, 0, func(int, WriteSearchResult) {})
	for index, err := range []error{versionsErr, remainingErr, searchErr} {
		if !errors.Is(err, ErrIncomplete) {
			t.Errorf("read %d has the error %v, expected ErrIncomplete", index, err)
		}
	}
}

func TestAbandonedGapRaisesFloorUntilRetentionPassesIt(t *testing.T) {
	_, receiver := newIncompleteReplica(t)
	before := receiver.history.GetGap().Before
	requireSuccess(t, receiver.history.AbandonGap())
	receiver.flushHistory()
	receiver.reopenHistory(receiver.fileSystem)
	if err := receiver.checkPosition(10); !errors.Is(err, ErrExpired) {
		t.Fatalf("a read of lost history has the error %v", err)
	}
	view := receiver.history.NewView()
	_, err := view.ReadKeyVersions(ChangeQuery{Range: keyspace.NewKeyRange([]byte("key")), MaxBytes: 1 << 20}, 5, nil, 40)
	view.Release()
	requireSuccess(t, err)
	receiver.runMaintenance(40, 10)
	if gap := receiver.history.GetGap(); gap != (Gap{LostBefore: before}) {
		t.Fatalf("the gap is %+v while a pin needs it", gap)
	}
	receiver.runMaintenance(40)
	if gap, format := receiver.history.GetGap(), receiver.getManifest().State[0]; gap != (Gap{}) || format != formatVersion {
		t.Fatalf("the history has the gap %+v and format %d after its floor has passed the gap", gap, format)
	}
}
