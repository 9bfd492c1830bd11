package bench

import (
	"context"
	"fmt"
	"iter"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// A pipeline has at most this many operations and bytes outstanding.
	pipelineOperations = 1024
	pipelineBytes      = 1 << 20
	// loadPipelineCount is the number of pipelines of each region, over all processes.
	loadPipelineCount = 12
	pipelineTimeout   = 10 * time.Second
	// stallTimeout ends a pipeline whose operations only fail.
	stallTimeout = time.Minute
	retryDelay   = 100 * time.Millisecond
	// rowSetCount is the number of goroutines that generate and sort the rows of one generator.
	rowSetCount = 4
)

// RowLoader is implemented by the connections of a store that has bulk writes. Other stores are loaded with puts.
type RowLoader interface {
	// LoadRows stores the keys and values of rowSets, which share no key and may run concurrently. It returns
	// a revision that covers them. It passes the number of stored rows to reportProgress, never
	// concurrently, and a last time before it returns.
	LoadRows(
		ctx context.Context, rowSets []iter.Seq2[[]byte, []byte], reportProgress func(rowCount uint64),
	) (revision int64, err error)
}

// pipelineAnswer is the result of operation number, which had byteCount bytes.
type pipelineAnswer struct {
	number    uint64
	byteCount int
	result    *cutlinev1.Result
}

// executeAll pipelines the idempotent operations 0..count-1 and retries transient
// failures. build and accept run on the calling goroutine; accept gets each success.
func executeAll(ctx context.Context, connection Connection, count uint64,
	build func(number uint64) *cutlinev1.Operation, accept func(number uint64, result *cutlinev1.Result),
) error {
	answers := make(chan pipelineAnswer, pipelineOperations)
	var outstandingCount, outstandingBytes int
	submitOperation := func(number uint64) {
		operation := build(number)
		byteCount := len(operation.Key) + len(operation.Value)
		outstandingCount, outstandingBytes = outstandingCount+1, outstandingBytes+byteCount
		connection.Submit(operation, pipelineTimeout, func(result *cutlinev1.Result) { answers <- pipelineAnswer{number, byteCount, result.Clone()} })
	}
	// After a failure the pipeline drains, waits, and repeats the failed operations.
	var failedNumbers []uint64
	lastSuccess := time.Now()
	for next := uint64(0); next < count || outstandingCount > 0 || len(failedNumbers) > 0; {
		if len(failedNumbers) > 0 && outstandingCount == 0 {
			sleepUntil(ctx, time.Now().Add(retryDelay))
			for _, number := range failedNumbers {
				submitOperation(number)
			}
			failedNumbers = nil
		}
		for ; len(failedNumbers) == 0 && next < count && outstandingCount < pipelineOperations && outstandingBytes < pipelineBytes; next++ {
			submitOperation(next)
		}
		var answer pipelineAnswer
		select {
		case answer = <-answers:
		case <-ctx.Done():
			return ctx.Err()
		}
		outstandingCount, outstandingBytes = outstandingCount-1, outstandingBytes-answer.byteCount
		failure := answer.result.Error
		if failure == nil {
			lastSuccess = time.Now()
			accept(answer.number, answer.result)
			continue
		}
		if failure.Code == cutlinev1.ErrorCode_ERROR_CODE_INVALID || failure.Code == cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE ||
			time.Since(lastSuccess) > stallTimeout {
			return fmt.Errorf("key %q: %w", build(answer.number).Key, failure)
		}
		failedNumbers = append(failedNumbers, answer.number)
	}
	return nil
}

// loadKeys writes this process's stripe of the initial keys.
func (r *run) loadKeys(ctx context.Context) error {
	var loadedCount atomic.Uint64
	start := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for _, generator := range r.generators {
		for _, class := range generator.classes {
			r.result.LoadedKeyCount += generator.countStableKeys(class) + class.queue.intervals[0].end
		}
		if loader, hasBulkWrites := generator.connections[0].(RowLoader); hasBulkWrites {
			group.Go(func() error { return generator.loadRows(ctx, loader, &loadedCount) })
			continue
		}
		pipelineCount := max(2, loadPipelineCount/generator.stripeCount)
		for pipeline := range pipelineCount {
			group.Go(func() error { return generator.loadShare(ctx, pipeline, pipelineCount, &loadedCount) })
		}
	}
	stopProgress := r.startProgress(func() string {
		return fmt.Sprintf("load: %d of %d keys, %.0f keys/s", loadedCount.Load(), r.result.LoadedKeyCount, float64(loadedCount.Load())/time.Since(start).Seconds())
	})
	defer stopProgress()
	if err := group.Wait(); err != nil {
		return fmt.Errorf("load stopped after %d of %d keys: %w", loadedCount.Load(), r.result.LoadedKeyCount, err)
	}
	r.result.LoadDuration = time.Since(start)
	return nil
}

// countStableKeys returns the number of stable keys that g loads.
func (g *generator) countStableKeys(class *classState) uint64 {
	return getShare(class.keys.StableCount, uint64(g.stripeCount), uint64(g.stripe))
}

// selectLoadPart returns the size of one of partCount contiguous parts of the keys of class that g loads,
// and a function that maps the numbers from 0 to keyCount-1 to the indexes of those keys.
func (g *generator) selectLoadPart(
	class *classState, part, partCount int,
) (keyCount uint64, getIndex func(number uint64) uint64) {
	stableCount := g.countStableKeys(class)
	totalCount := stableCount + class.queue.intervals[0].end
	first := totalCount * uint64(part) / uint64(partCount)
	end := totalCount * uint64(part+1) / uint64(partCount)
	return end - first, func(number uint64) uint64 {
		if first+number >= stableCount {
			return class.queue.getIndex(first + number - stableCount)
		}
		return uint64(g.stripe) + (first+number)*uint64(g.stripeCount)
	}
}

// loadRows writes all keys of g in bulk.
func (g *generator) loadRows(ctx context.Context, loader RowLoader, loadedCount *atomic.Uint64) error {
	var rowSets []iter.Seq2[[]byte, []byte]
	for part := range rowSetCount {
		rowSets = append(rowSets, g.generateRows(part))
	}
	var reportedCount uint64
	revision, err := loader.LoadRows(ctx, rowSets, func(rowCount uint64) {
		loadedCount.Add(rowCount - reportedCount)
		reportedCount = rowCount
	})
	g.run.recordLoadedRevision(revision)
	return err
}

// generateRows yields one of rowSetCount parts of g's keys of each class, with their values. Parts start
// with different classes, so that they load different cells at any time.
func (g *generator) generateRows(part int) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var key, value []byte
		for offset := range g.classes {
			class := g.classes[(part+offset)%len(g.classes)]
			keyCount, getIndex := g.selectLoadPart(class, part, rowSetCount)
			for number := range keyCount {
				index := getIndex(number)
				key = class.keys.AppendKey(key[:0], g.region, index)
				value = class.keys.AppendInitialValue(value[:0], key, g.region, index)
				if !yield(key, value) {
					return
				}
			}
		}
	}
}

// loadShare writes one part of g's keys of each class with puts, in the order of generateRows.
func (g *generator) loadShare(ctx context.Context, pipeline, pipelineCount int, loadedCount *atomic.Uint64) error {
	var highestRevision int64
	accept := func(_ uint64, result *cutlinev1.Result) {
		highestRevision = max(highestRevision, result.Revision)
		loadedCount.Add(1)
	}
	for offset := range g.classes {
		class := g.classes[(pipeline+offset)%len(g.classes)]
		keyCount, getIndex := g.selectLoadPart(class, pipeline, pipelineCount)
		build := func(number uint64) *cutlinev1.Operation {
			index := getIndex(number)
			key := class.keys.AppendKey(make([]byte, 0, class.keys.GetKeyBytes()), g.region, index)
			value := class.keys.AppendInitialValue(nil, key, g.region, index)
			return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: key, Value: value}
		}
		if err := executeAll(ctx, g.connections[pipeline%len(g.connections)], keyCount, build, accept); err != nil {
			return err
		}
	}
	g.run.recordLoadedRevision(highestRevision)
	return nil
}

func (r *run) recordLoadedRevision(revision int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.loadedRevision = max(r.loadedRevision, revision)
}
