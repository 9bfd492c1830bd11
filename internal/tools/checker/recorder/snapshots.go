package recorder

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	// maxScanRowCount ends a scan across cells that meets the keys of other users.
	maxScanRowCount = 64
	watchedCutCount = 8
	poolSize        = 64
)

var withAllRanges = client.WithRanges(client.Range{})

// snapshotTarget is a snapshot, and a group of keys that was in use at its time.
type snapshotTarget struct {
	cut   uint64
	asOf  int64
	pin   string
	group *keyGroup
	// isLimited is set if only the keys of group are kept.
	isLimited bool
}

func (t snapshotTarget) getSnapshot() client.Snapshot {
	switch {
	case t.pin != "":
		return client.AtPin(t.pin)
	case t.cut != 0:
		return client.AtCut(t.cut)
	default:
		return client.AsOf(t.asOf)
	}
}

// snapshotPool holds targets to read again: recent ones, and one per second, which
// stay for about a minute and sometimes much longer.
type snapshotPool struct {
	recent, sampled []snapshotTarget
	lastSampleTime  time.Time
}

func (p *snapshotPool) addTarget(random *rand.Rand, target snapshotTarget) {
	targets := &p.recent
	if time.Since(p.lastSampleTime) > time.Second {
		targets, p.lastSampleTime = &p.sampled, time.Now()
	}
	if len(*targets) < poolSize {
		*targets = append(*targets, target)
	} else {
		(*targets)[random.IntN(poolSize)] = target
	}
}

func (p *snapshotPool) chooseTarget(random *rand.Rand) (snapshotTarget, bool) {
	targets := chooseElement(random, [][]snapshotTarget{p.recent, p.sampled})
	if len(targets) == 0 {
		return snapshotTarget{}, false
	}
	return chooseElement(random, targets), true
}

// runSnapshotStep makes one kind of request for cuts, snapshots or pins.
func (w *worker) runSnapshotStep(ctx context.Context) checker.Outcome {
	sleepWithContext(ctx, time.Millisecond) // leaves most of the record budget to writes
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	cell := w.chooseCell()
	w.mutex.Lock()
	target := snapshotTarget{group: cell.group, asOf: w.highestRevision}
	lastWrite := cell.group.lastWrite
	earlierTarget, hasEarlierTarget := w.snapshots.chooseTarget(w.random)
	w.mutex.Unlock()

	var cut *checker.CutObservation
	switch percentile := w.random.IntN(100); {
	case percentile < 2:
		return w.refreshStatus(ctx)
	case percentile < 7:
		return w.watchCuts(ctx, earlierTarget.cut)
	case percentile < 20:
		return w.runPinStep(ctx, earlierTarget)
	case percentile < 28 && w.config.Retention > 0:
		return w.runWindowStep(ctx, cell)
	case percentile < 50 && hasEarlierTarget:
		if earlierTarget.cut != 0 {
			answer, err := w.client.GetCut(ctx, earlierTarget.cut)
			w.recordCut(answer, err, checker.CutObservation{ExpectedNumber: earlierTarget.cut})
		}
		return w.readTarget(ctx, earlierTarget)
	case percentile < 70 && lastWrite != nil:
		// At a write, just below it, or at the newest write to any cell.
		target.asOf = chooseElement(w.random, []int64{lastWrite.Revision, lastWrite.Revision - 1, target.asOf})
	case percentile < 82 && lastWrite != nil:
		answer, err := w.client.WaitForCut(ctx, string(lastWrite.Key), lastWrite.Revision, withAllRanges)
		cut = w.recordCut(answer, err, checker.CutObservation{WriteKey: lastWrite.Key, WriteRevision: lastWrite.Revision})
		if err == nil && answer.Number > 1 {
			previous, err := w.client.GetCut(ctx, answer.Number-1)
			w.recordCut(previous, err, checker.CutObservation{ExpectedNumber: answer.Number - 1})
		}
	default:
		cut = w.getLatestCut(ctx)
	}
	if cut != nil {
		if cut.Outcome != checker.OutcomeOK {
			return cut.Outcome
		}
		target.cut, target.asOf = cut.Number, 0
	}
	w.mutex.Lock()
	w.snapshots.addTarget(w.random, target)
	w.mutex.Unlock()
	return w.readTarget(ctx, target)
}

func (w *worker) refreshStatus(ctx context.Context) checker.Outcome {
	status, err := w.client.GetStatus(ctx)
	if err == nil {
		w.mutex.Lock()
		w.status = status
		w.mutex.Unlock()
	}
	return checker.ClassifyError(err)
}

func (w *worker) getLatestCut(ctx context.Context) *checker.CutObservation {
	cut, err := w.client.GetLatestCut(ctx, withAllRanges)
	return w.recordCut(cut, err, checker.CutObservation{})
}

// watchCuts reads a few consecutive cuts, from number or, if it is 0, the latest.
func (w *worker) watchCuts(ctx context.Context, number uint64) checker.Outcome {
	cutCount := 0
	for cut, err := range w.client.WatchCuts(ctx, number, withAllRanges) {
		observation := w.recordCut(cut, err, checker.CutObservation{ExpectedNumber: number})
		if cutCount++; err != nil || cutCount == watchedCutCount {
			return observation.Outcome
		}
		number = cut.Number + 1
	}
	return checker.OutcomeOK
}

// recordCut adds the response to observation, which describes the request.
func (w *worker) recordCut(cut client.Cut, err error, observation checker.CutObservation) *checker.CutObservation {
	observation.Client, observation.Return, observation.Outcome = w.name, w.getTimestamp(), checker.ClassifyError(err)
	observation.Number, observation.Watermark, observation.SealedAt = cut.Number, cut.Watermark, cut.SealedAt
	observation.Lagging, observation.Ranges = convertPositions(cut.Lagging), convertPositions(cut.Ranges)
	if cut.Horizon != 0 {
		observation.Horizon = cut.Horizon
		observation.SnapshotRanges = convertPositions(cut.SnapshotRanges)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.history.Cuts = append(w.history.Cuts, &observation)
	w.recordCount += 1 + len(cut.Ranges)/4
	return &observation
}

// readTarget reads one key, the group, or a range that extends into the next cell.
func (w *worker) readTarget(ctx context.Context, target snapshotTarget) checker.Outcome {
	keys := client.Prefix(target.group.prefix)
	percentile := w.random.IntN(100)
	if next := target.group.cell.next; percentile < 10 && next != nil && !target.isLimited {
		keys.End = client.Prefix(next.formatGroupPrefix(0)).End
		return w.scanSnapshot(ctx, target, keys, "", maxScanRowCount).Outcome
	}
	var replica string
	w.mutex.Lock()
	if replicas := findReplicas(w.status, keys.Start); len(replicas) > 0 && w.random.IntN(4) != 0 {
		replica = chooseElement(w.random, replicas)
	}
	w.mutex.Unlock()
	// A get cannot tell an absent key from an absent pin.
	if percentile < 40 && target.pin == "" {
		return w.getAtSnapshot(ctx, target, target.group.keys[w.random.IntN(len(target.group.keys))].key, replica).Outcome
	}
	return w.scanSnapshot(ctx, target, keys, replica, 0).Outcome
}

func (w *worker) getAtSnapshot(ctx context.Context, target snapshotTarget, key, replica string) *checker.SnapshotRead {
	read := w.beginSnapshotRead(target, client.Between(key, key+"\x00"), replica)
	row, err := w.client.Get(ctx, key, client.AtSnapshot(target.getSnapshot()), client.FromReplica(replica))
	if err == nil {
		read.Rows = []checker.Row{convertRow(row)}
	} else if errors.Is(err, client.ErrNotFound) {
		err = nil
	}
	return w.finishSnapshotRead(read, err)
}

// scanSnapshot records the rows of this run among the first rowLimit rows of keys,
// or among all if rowLimit is 0.
func (w *worker) scanSnapshot(ctx context.Context, target snapshotTarget, keys client.Range, replica string, rowLimit int) *checker.SnapshotRead {
	read := w.beginSnapshotRead(target, keys, replica)
	rowCount := 0
	for row, err := range w.client.Scan(ctx, keys, target.getSnapshot(), client.FromReplica(replica)) {
		if err != nil {
			return w.finishSnapshotRead(read, err)
		}
		if rowLimit == 0 || strings.Contains(row.Key, w.tag) {
			read.Rows = append(read.Rows, convertRow(row))
		}
		if rowCount++; rowCount == rowLimit {
			read.End = checker.ByteString(row.Key + "\x00")
			break
		}
	}
	return w.finishSnapshotRead(read, nil)
}

func (w *worker) beginSnapshotRead(target snapshotTarget, keys client.Range, replica string) *checker.SnapshotRead {
	return &checker.SnapshotRead{
		Client: w.name, Start: checker.ByteString(keys.Start), End: checker.ByteString(keys.End),
		Cut: target.cut, AsOf: target.asOf, Pin: target.pin, Replica: replica, Call: w.getTimestamp(),
	}
}

func (w *worker) finishSnapshotRead(read *checker.SnapshotRead, err error) *checker.SnapshotRead {
	read.Return, read.Outcome = w.getTimestamp(), checker.ClassifyError(err)
	if err != nil {
		read.Rows, read.Error = nil, err.Error()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.history.SnapshotReads = append(w.history.SnapshotReads, read)
	w.recordCount += 1 + len(read.Rows)
	return read
}

// findReplicas returns the nodes of the voting replicas of the cell that owns key.
func findReplicas(status *cutlinev1.Status, key string) []string {
	for _, cell := range status.Cells {
		if client.Between(string(cell.Start), string(cell.End)).Contains(key) {
			return cell.Replicas
		}
	}
	return nil
}

func convertRow(row client.Row) checker.Row {
	return checker.Row{
		Key: checker.ByteString(row.Key), Value: checker.ByteString(row.Value),
		Revision: row.Revision, CreateRevision: row.CreateRevision, Version: row.Version, SourceRevision: row.SourceRevision,
	}
}

func convertPositions(ranges []client.RangePosition) []checker.RangePosition {
	converted := make([]checker.RangePosition, len(ranges))
	for index, keys := range ranges {
		converted[index] = checker.RangePosition{Start: checker.ByteString(keys.Start), End: checker.ByteString(keys.End), Position: keys.Position}
	}
	return converted
}
