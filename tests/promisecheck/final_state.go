package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/client"
)

// readFinalState reads the reference, and scans the final cut and all pins on every replica. The
// caller has stopped all writers for longer than the timeout of any write.
func (o *Observers) readFinalState(ctx context.Context) error {
	final, err := o.store.FindCut(ctx, time.Now().UnixMicro())
	if err != nil {
		return fmt.Errorf("find a cut that is complete through the end of the workload: %w", err)
	}
	o.finalCut.Store(&final)
	if o.settings.retention >= defaultRetention {
		if err := o.readReference(ctx, final); err != nil {
			return err
		}
	}
	if o.settings.usesReverts() {
		if err := o.readRevertLog(ctx, final.Number); err != nil {
			return err
		}
	}
	if err := o.readAuditLog(ctx); err != nil {
		return err
	}
	return retryUntilSuccess(30*time.Second, func() error { return o.scanAllReplicas(ctx, final.Number) })
}

// readReference sets History.Cuts and History.Log by reading them again from the start.
func (o *Observers) readReference(ctx context.Context, final client.Cut) error {
	cuts, err := o.readCuts(ctx, final.Number)
	if err != nil {
		return err
	}
	if o.settings.usesRecovery {
		o.readLostCuts(ctx)
		err := o.readKeyHistories(ctx, final)
		if err == nil {
			o.recorder.updateHistory(func(history *History) { history.Cuts = cuts })
		}
		return err
	}
	log, err := readChanges(ctx, o.store, checkedKeys, 0, final.Number)
	if err != nil {
		return fmt.Errorf("read the changes through cut %d: %w", final.Number, err)
	}
	o.recorder.updateHistory(func(history *History) { history.Cuts, history.Log = cuts, log })
	return nil
}

// readCuts returns the cuts through lastNumber. Its stream must fail exactly at each lost interval.
func (o *Observers) readCuts(ctx context.Context, lastNumber uint64) (cuts []Cut, _ error) {
	for number := uint64(1); number <= lastNumber; {
		number = o.skipLostCuts(number)
		for cut, err := range o.store.WatchCuts(ctx, number, client.WithRanges(checkedKeys)) {
			if errors.Is(err, client.ErrExpired) && o.skipLostCuts(number) != number {
				break
			}
			if err != nil {
				return nil, fmt.Errorf("read cut %d: %w", number, err)
			}
			cuts = append(cuts, convertCut(cut))
			if number = cut.Number + 1; number > lastNumber {
				break
			}
		}
	}
	return cuts, nil
}

// useStreamsAsReference sets History.Cuts and History.Log from the finished streams, for a run
// whose early history has been collected.
func (o *Observers) useStreamsAsReference() {
	o.recorder.updateHistory(func(history *History) {
		index := slices.IndexFunc(history.Feeds, func(feed *Feed) bool { return !feed.IsWatch })
		if index < 0 {
			return
		}
		for {
			cut, isKnown := o.cutsByNumber.Load(uint64(len(history.Cuts) + 1))
			if !isKnown {
				break
			}
			history.Cuts = append(history.Cuts, cut.(Cut))
		}
		history.Log = history.Feeds[index].Changes
	})
}

func (o *Observers) scanAllReplicas(ctx context.Context, finalCut uint64) error {
	status, err := getStatus(o.store)
	if err != nil {
		return err
	}
	snapshots := append([]Snapshot{{Cut: finalCut}}, o.listPins()...)
	if o.settings.usesRecovery {
		snapshots = snapshots[:1] // A pin may be in a lost interval.
	}
	var scans sync.WaitGroup
	var failureCount atomic.Int64
	for _, cell := range listCheckedCells(status) {
		scans.Go(func() {
			for _, snapshot := range snapshots {
				if !o.scanReplicas(ctx, o.findNode(cell.Replicas[0]).store, cell, snapshot) {
					failureCount.Add(1)
					return
				}
			}
		})
	}
	if scans.Wait(); failureCount.Load() > 0 {
		return fmt.Errorf("%d cells have a replica that does not answer scans", failureCount.Load())
	}
	return nil
}

// readKeyHistories builds all logs from Client.History, because a change feed ends at a lost interval.
func (o *Observers) readKeyHistories(ctx context.Context, final client.Cut) (firstError error) {
	keys := map[string]bool{}
	o.recorder.updateHistory(func(history *History) {
		for _, operation := range history.Operations {
			for _, write := range operation.Writes {
				keys[write.Key] = true
			}
		}
		for _, calls := range history.Spaces {
			for _, call := range calls.Calls {
				for _, put := range call.Puts {
					if call.IsEtcd {
						put.Key = o.getValuePrefix() + put.Key
					}
					keys[put.Key] = true
				}
			}
		}
	})
	var reads sync.WaitGroup
	for chunk := range slices.Chunk(slices.Collect(maps.Keys(keys)), len(keys)/256+1) {
		reads.Go(func() {
			for index, key := range chunk {
				for change, err := range o.nodes[index%len(o.nodes)].store.History(ctx, key) {
					o.recorder.updateHistory(func(history *History) {
						switch {
						case err != nil:
							firstError = fmt.Errorf("read the history of key %q: %w", key, err)
						case checkedKeys.Contains(key):
							history.Log = append(history.Log, convertChange(change))
						default:
							change.Key = strings.TrimPrefix(change.Key, o.getValuePrefix())
							calls := &history.Spaces[findKeySpace(change.Key)]
							calls.Log = append(calls.Log, convertClientChange(change))
							calls.FinalRevision = final.Watermark
						}
					})
				}
			}
		})
	}
	reads.Wait()
	return firstError
}
