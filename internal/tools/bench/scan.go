package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	minScanTimeLimit = 5 * time.Second
	// A scan reads one in cellsPerScanStream cells of a class and region at once, and at least
	// minScanStreamCount. The round trips of its pages limit each stream.
	cellsPerScanStream = 8
	minScanStreamCount = 4
	// minDividedKeyCount is the number of stable keys from which the processes of a region share a scan.
	minDividedKeyCount = 10_000
	// maxRunningScans bounds the scans of one entry; further scans fail.
	maxRunningScans = 4096
)

// getScanTimeLimit returns the duration above which a scan is late.
func getScanTimeLimit(period time.Duration) time.Duration { return max(period, minScanTimeLimit) }

// scanPart is the keys of one class and region, and the generator that reads them.
type scanPart struct {
	generator *generator
	keys      workload.PrefixRange
	// readerCount processes divide keys by range, of which this one has readerIndex.
	readerIndex, readerCount int
}

// runScans runs the scans of entry number entryIndex, and returns once all have ended.
func (r *run) runScans(ctx context.Context, entryIndex int) {
	spec := r.options.Workload
	entry := spec.Scans[entryIndex]
	// Every process has finished its load by the start of warm-up.
	var firstCut uint64
	firstCutContext, cancel := context.WithDeadline(ctx, r.start.Add(r.end+minScanTimeLimit))
	firstCutErr := retryUntilDone(firstCutContext, func() (err error) {
		firstCut, err = r.cutReaders[r.generators[0].region].FindCutAfter(firstCutContext, r.start, r.loadedRevision)
		return err
	})
	cancel()
	var scans errgroup.Group
	scans.SetLimit(maxRunningScans)
	for number, start := 0, spec.Warmup; start < r.end && sleepUntil(ctx, r.start.Add(start)); number, start = number+1, start+entry.Period {
		parts := r.listScanParts(entryIndex, number)
		if len(parts) == 0 {
			continue
		}
		executeScan := func() error {
			outcome, err := r.executeScan(ctx, entry, number, start, firstCut, parts)
			outcome.Duration = r.getElapsed() - start
			r.recordScan(entryIndex, number, outcome, err)
			return nil
		}
		if firstCutErr != nil {
			r.recordScan(entryIndex, number, ScanOutcome{}, fmt.Errorf("wait for a cut that contains the load: %w", firstCutErr))
		} else if !scans.TryGo(executeScan) {
			r.recordScan(entryIndex, number, ScanOutcome{}, fmt.Errorf("%d earlier scans are still running", maxRunningScans))
		}
	}
	_ = scans.Wait() // The scans record their own errors.
}

// listScanParts returns the parts of scan number that this process reads. All
// processes draw the same scan, and exactly one reads each key.
func (r *run) listScanParts(entryIndex, number int) []scanPart {
	spec := r.options.Workload
	random := rand.New(rand.NewPCG(^uint64(spec.Seed), uint64(entryIndex)<<48|uint64(number)))
	var parts []scanPart
	for index, keys := range r.dataset.DrawScan(random, spec.Scans[entryIndex].Prefix) {
		for _, g := range r.generators {
			part := scanPart{generator: g, keys: keys, readerCount: 1}
			// Without a common start, processes read different cuts, whose parts need not fit together.
			if keys.StableCount >= minDividedKeyCount && !r.options.HasUndividedScans && !r.options.StartAt.IsZero() {
				part.readerCount = g.stripeCount
			}
			firstStripe := (number + index/spec.RegionCount) % g.stripeCount
			part.readerIndex = (g.stripe + g.stripeCount - firstStripe) % g.stripeCount
			if g.region == keys.Region && part.readerIndex < part.readerCount {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// executeScan reads parts at one cut. The cut depends only on the scheduled start, so
// processes that share a start time read the same one. A scan is canceled once it is
// late and the run is over.
func (r *run) executeScan(
	ctx context.Context, entry workload.Scan, number int, start time.Duration, firstCut uint64, parts []scanPart,
) (ScanOutcome, error) {
	ctx, cancel := context.WithDeadline(ctx, r.start.Add(max(r.end, start+getScanTimeLimit(entry.Period))))
	defer cancel()
	cut := firstCut
	if start > entry.CutAge {
		aged, err := r.cutReaders[parts[0].keys.Region].FindCutBefore(ctx, r.start.Add(start-entry.CutAge))
		if err != nil {
			return ScanOutcome{}, fmt.Errorf("find the cut of %v ago: %w", entry.CutAge, err)
		}
		cut = max(cut, aged)
	}
	outcomes := make([]ScanOutcome, len(parts))
	group, ctx := errgroup.WithContext(ctx)
	for index, part := range parts {
		group.Go(func() (err error) {
			outcomes[index], err = r.readScanPart(ctx, part, number, cut)
			return err
		})
	}
	err := group.Wait()
	var total ScanOutcome
	for _, outcome := range outcomes {
		total.addPart(outcome)
	}
	return total, err
}

// findRange returns the keys that this process reads at cut. There are none if p has fewer cells than readers.
func (p scanPart) findRange(ctx context.Context, cut uint64) (keys keyspace.Range, hasKeys bool, err error) {
	keys = keyspace.NewPrefixRange(p.keys.Prefix)
	if p.readerCount == 1 {
		return keys, true, nil
	}
	ranges, err := p.generator.connections[0].(CutReader).DivideCut(ctx, keys, cut, p.readerCount)
	if err != nil || p.readerIndex >= len(ranges) {
		return keys, false, err
	}
	return ranges[p.readerIndex], true, nil
}

// readScanPart reads and checks part, with one stream for each cell.
func (r *run) readScanPart(ctx context.Context, part scanPart, number int, cut uint64) (ScanOutcome, error) {
	keys, hasKeys, err := part.findRange(ctx, cut)
	if !hasKeys {
		return ScanOutcome{}, err
	}
	var rowCount, stableCount atomic.Uint64
	var reportOnce sync.Once
	reportViolation := func(violation error) {
		if violation != nil {
			reportOnce.Do(func() {
				r.mutex.Lock()
				defer r.mutex.Unlock()
				r.result.addWrongAnswer(fmt.Sprintf("scan at cut %d", cut), violation)
			})
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	connections := part.generator.connections
	ranges := splitRange(keys, r.splitKeys)
	group.SetLimit(max(minScanStreamCount, len(ranges)/cellsPerScanStream))
	// The cut could expire before the scan of a later cell begins.
	defer connections[0].(CutReader).KeepCut(keys, cut)()
	for index, bounds := range ranges {
		reader := connections[(number+index)%len(connections)].(CutReader)
		group.Go(func() error {
			checker := rowChecker{keys: &part.keys, bounds: bounds}
			err := reader.Scan(ctx, bounds, cut, func(key, value []byte) {
				_, violation := checker.checkRow(key, value)
				reportViolation(violation)
			})
			rowCount.Add(checker.rowCount)
			stableCount.Add(checker.stableCount)
			return err
		})
	}
	err = group.Wait()
	outcome := ScanOutcome{RowCount: rowCount.Load()}
	switch {
	case err != nil:
	case part.readerCount == 1:
		reportViolation(checkStableCount(&part.keys, stableCount.Load()))
	default:
		outcome.StableCount = stableCount.Load()
		if part.readerIndex == 0 {
			outcome.ExpectedStableCount = part.keys.StableCount
		}
	}
	return outcome, err
}

// splitRange divides keys at the sorted splitKeys.
func splitRange(keys keyspace.Range, splitKeys [][]byte) []keyspace.Range {
	var ranges []keyspace.Range
	for _, splitKey := range splitKeys[findCell(splitKeys, keys.Start):] {
		if !keys.EndsAfter(splitKey) {
			break
		}
		ranges, keys.Start = append(ranges, keyspace.Range{Start: keys.Start, End: splitKey}), splitKey
	}
	return append(ranges, keys)
}

func (r *run) recordScan(entryIndex, number int, outcome ScanOutcome, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	scan := &r.result.Scans[entryIndex]
	if outcome.HasFailed = err != nil; outcome.HasFailed {
		r.result.ErrorExamples = appendExamples(r.result.ErrorExamples, fmt.Sprintf("scan %q: %v", scan.Prefix, err))
	}
	scan.addOutcome(number, outcome)
}
