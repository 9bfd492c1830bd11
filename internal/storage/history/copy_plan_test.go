package history

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// copiedReplica is one of several histories with the same versions.
type copiedReplica struct {
	*harness
	fileSystem filesystem.FS
}

func newCopiedReplica(t *testing.T, config Config) *copiedReplica {
	fileSystem := memoryfs.New()
	return &copiedReplica{harness: newHarness(t, fileSystem, config), fileSystem: fileSystem}
}

// applyVersions appends the versions of source that r lacks.
func (r *copiedReplica) applyVersions(source *harness) {
	for index := len(r.versions); index < len(source.versions); index++ {
		r.history.AppendApplied(&source.versions[index], source.getAppliedRevision(index))
	}
	r.adoptModel(source)
}

func (r *copiedReplica) adoptModel(source *harness) {
	r.versions, r.revision = source.versions, source.revision
	r.appliedRevisions, r.unresolvedSpan = source.appliedRevisions, source.unresolvedSpan
}

// copyCheckpoint brings r to the checkpoint of source, replays the later versions, and returns the fetched bytes.
func (r *copiedReplica) copyCheckpoint(source *harness, isTrimmed bool) (fetchedBytes int) {
	return r.installCopy(source, checkpoint.ScopeWhole, true, isTrimmed)
}

func (r *copiedReplica) installCopy(source *harness, scope checkpoint.CopyScope, keepsFiles, isTrimmed bool) (fetchedBytes int) {
	_, fetchedBytes = r.fetchCheckpoint(source, scope, keepsFiles, isTrimmed)
	r.config.Store.Close()
	requireSuccess(r, r.fileSystem.RemoveAll(storePath))
	requireSuccess(r, r.fileSystem.Rename(copyPath, storePath))
	r.adoptModel(source)
	r.reopenHistory(r.fileSystem)
	return fetchedBytes
}

const copyPath = "/copy"

// fetchCheckpoint copies the checkpoint of source to copyPath. With keepsFiles, that builds on the files of r.
func (r *copiedReplica) fetchCheckpoint(
	source *harness, scope checkpoint.CopyScope, keepsFiles, isTrimmed bool,
) (_ *checkpoint.Store, fetchedBytes int) {
	local, remote := r.config.Store.Acquire(), source.config.Store.Acquire()
	defer local.Release()
	defer remote.Release()
	manifest := remote.Manifest
	var planner CopyPlanner
	var trimmed checkpoint.File
	var content []byte
	var plan checkpoint.CopyPlan
	var err error
	if isTrimmed && keepsFiles {
		trimmed, content, err = planner.TrimFile(remote, planner.GetPosition(local.Manifest, scope))
		requireSuccess(r, err)
	}
	if content != nil {
		manifest = manifest.ReplaceFile(trimmed)
	}
	if keepsFiles {
		plan, err = planner.PlanCopy(local.Manifest, manifest, scope)
	}
	if !keepsFiles || errors.Is(err, errUnresolvedHead) {
		content = nil
		plan, err = planner.PlanCopy(nil, remote.Manifest, scope)
	}
	requireSuccess(r, err)
	imported, err := checkpoint.NewImport(r.fileSystem, copyPath, plan.Manifest)
	requireSuccess(r, err)
	for number, offset, size, isDone := imported.GetNextChunk(); !isDone; number, offset, size, isDone = imported.GetNextChunk() {
		chunk := make([]byte, size)
		if content != nil && number == trimmed.Number {
			copy(chunk, content[offset:])
		} else {
			requireSuccess(r, remote.ReadFileAt(number, chunk, offset))
		}
		requireSuccess(r, imported.WriteChunk(chunk))
		fetchedBytes += size
	}
	requireSuccess(r, imported.LinkFiles(local, plan.KeptFiles))
	store, err := imported.Finish()
	requireSuccess(r, err)
	return store, fetchedBytes
}

// listChanges returns the encoded versions of keys after the revision after.
func (h *harness) listChanges(keys keyspace.Range, after int64) (entries []byte) {
	view := h.history.NewView()
	defer view.Release()
	for after < h.revision {
		page, err := view.ReadChanges(ChangeQuery{Range: keys, After: after, MaxBytes: 1 << 20}, h.revision)
		requireSuccess(h, err)
		entries, after = append(entries, page.Entries...), page.Position
	}
	return entries
}

// Two replicas flush and merge independently, and take turns in falling behind. The keys below "kb" have a longer window.
func TestCopiedFilesAgainstModel(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := &scenario{random: rand.New(rand.NewPCG(seed, 1))}
			config := Config{MinBaseIntervalBytes: 1 << (3 * s.random.IntN(6)), BlockBytes: 256, MaxInlineStateBytes: int(seed % 2)}
			// The history of s never flushes, so it has all changes.
			s.harness = newHarness(t, memoryfs.New(), config)
			replicas := []*copiedReplica{newCopiedReplica(t, config), newCopiedReplica(t, config)}
			longKeys, longFloor := keyspace.Range{End: []byte("kb")}, int64(0)
			runSteps := func(running ...*copiedReplica) {
				for range s.random.IntN(15) {
					s.writeBatch()
					s.revision += int64(s.random.IntN(30)) * second
					if s.random.IntN(8) < int(seed%3) {
						s.changeRetention()
					}
					if seed%4 < 2 || s.random.IntN(20) == 0 {
						longFloor = s.floor
					}
					retention := newRetention(s.floor, s.pinned...)
					retention.Floor = cut.Positions{Starts: [][]byte{nil, longKeys.End}, Values: []int64{longFloor, s.floor}}
					for _, replica := range running {
						if replica.applyVersions(s.harness); s.random.IntN(2) == 0 {
							replica.flushHistory()
						}
						if s.random.IntN(2) == 0 {
							requireSuccess(t, replica.history.Maintain(retention))
						}
					}
				}
			}
			checkReplica := func(replica *copiedReplica) {
				view := replica.history.NewView()
				defer view.Release()
				for _, position := range s.pinned {
					requireSuccess(t, replica.checkRead(view, keyspace.Range{}, position))
				}
				for range 10 {
					position := min(s.choosePosition(), s.revision)
					requireSuccess(t, replica.checkRead(view, longKeys, max(position, longFloor)))
					for _, keys := range []keyspace.Range{{}, keyspace.NewKeyRange([]byte(s.generateKey()))} {
						requireSuccess(t, replica.checkRead(view, keys, max(position, s.floor)))
						// Below the floor, the read may fail, but must not be wrong.
						_ = replica.checkRead(view, keys, position)
					}
				}
				for after, keys := range map[int64]keyspace.Range{longFloor: longKeys, s.floor: {}} {
					if !slices.Equal(replica.listChanges(keys, after), s.listChanges(keys, after)) {
						t.Fatalf("the changes of %v after revision %d differ from those of the model", keys, after)
					}
				}
			}
			s.writeBatch()
			for range 6 {
				s.random.Shuffle(2, func(left, right int) { replicas[left], replicas[right] = replicas[right], replicas[left] })
				source, receiver := replicas[0], replicas[1]
				runSteps(source, receiver)
				runSteps(source)
				source.applyVersions(s.harness)
				source.flushHistory()
				receiver.copyCheckpoint(source.harness, s.random.IntN(2) == 0)
				checkReplica(receiver)
				runSteps(source, receiver)
				receiver.applyVersions(s.harness)
				checkReplica(receiver)
			}
		})
	}
}

// The source writes a base about as often as its deltas reach the live size, so all its new files are twice the writes.
// A restart raises the head of the receiver a little. Another trimmed content would discard what it has of that file.
func TestDeltaWithFewEarlierVersionsIsNotTrimmed(t *testing.T) {
	const writeCount = 100
	source := newCopiedReplica(t, Config{})
	var revisions []int64
	for index := range writeCount {
		source.writeKey(fmt.Sprint(index), source.drawValue(1<<10))
		revisions = append(revisions, source.revision)
	}
	source.flushHistory()
	version := source.config.Store.Acquire()
	defer version.Release()
	for _, headIndex := range []int{2, writeCount / 2} {
		_, content, err := CopyPlanner{}.TrimFile(version, uint64(revisions[headIndex]))
		requireSuccess(t, err)
		if isExpected := headIndex > writeCount/minTrimmedDivisor; (content != nil) != isExpected {
			t.Errorf("for headIndex %d, the trimmed content has %d bytes; expected any: %t", headIndex, len(content), isExpected)
		}
	}
}

func TestCopyFetchesLittleMoreThanMissedVersions(t *testing.T) {
	const valueBytes, keyCount, writeCount = 1 << 10, 20, 400
	config := Config{MinBaseIntervalBytes: valueBytes}
	source, receiver := newCopiedReplica(t, config), newCopiedReplica(t, config)
	for index := range 2 * writeCount {
		if source.writeKey(fmt.Sprint(index%keyCount), source.drawValue(valueBytes)); index%5 == 4 {
			source.flushHistory()
			source.runMaintenance(0)
		}
		if index == writeCount+2 {
			receiver.applyVersions(source.harness)
			receiver.flushHistory()
		}
	}
	if fetchedBytes, limit := receiver.copyCheckpoint(source.harness, true), writeCount*valueBytes*14/10; fetchedBytes > limit {
		t.Fatalf("the copy fetched %d bytes, expected at most %d", fetchedBytes, limit)
	}
	if head, _ := receiver.history.layout.Load().findHeadChain(); len(head.deltas) > 20 {
		t.Fatalf("the chain of the head has %d deltas, expected at most 20", len(head.deltas))
	}
	for position := int64(1); position <= source.revision; position += 7 {
		requireSuccess(t, receiver.checkPosition(position))
	}
}
