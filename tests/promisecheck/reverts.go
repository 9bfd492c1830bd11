package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/muralto/cutline/client"
)

const revertedKeysPerRegion = 40

// revertedKeys are written by concurrent writers and by reverts. Each put of a writer has a unique value.
var revertedKeys = client.Prefix("pr/")

// RevertEntry is one reported outcome. Revision is that of its write, or 0.
type RevertEntry struct {
	Difference Difference[Version]
	Outcome    client.RevertOutcome
	Revision   int64
}

// Revert is one revert between two times, with all its resumptions.
type Revert struct {
	Keys                 client.Range
	From, To             int64
	IsDryRun, IsComplete bool
	Entries              []RevertEntry
}

// RevertHistory is the record of revertedKeys. Log is their change feed.
type RevertHistory struct {
	Reverts []Revert
	// Deletes holds those of the writers. The Revision of one with an unknown outcome is 0.
	Deletes []KeyRevision
	Log     []Version
}

// usesReverts reports whether the run can read the whole change feed at its end.
func (s *Settings) usesReverts() bool { return !s.usesRecovery && s.retention >= defaultRetention }

func getRevertedPrefix(region string) string { return revertedKeys.Start + region + "/" }

func (c *Cluster) createRevertRules() error {
	for _, region := range regionNames {
		settings := client.RuleSettings{Region: &region}
		if _, err := c.store.SetRule(context.Background(), getRevertedPrefix(region), settings); err != nil {
			return err
		}
	}
	return nil
}

// startReverts starts one writer and one reverter for each region.
func (o *Observers) startReverts(ctx context.Context, running *sync.WaitGroup) {
	for regionIndex, region := range regionNames {
		for stepIndex, step := range []func(*rand.Rand, string){o.writeRevertedKey, o.runRevert} {
			random := o.createRandom(9100 + 10*regionIndex + stepIndex)
			running.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					step(random, region)
				}
			})
		}
	}
}

// writeRevertedKey puts a key, deletes it, or does both.
func (o *Observers) writeRevertedKey(random *rand.Rand, region string) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	store := chooseElement(random, o.listRegionNodes(region)).store
	key := formatKey(getRevertedPrefix(region), random.IntN(revertedKeysPerRegion))
	choice := random.IntN(4)
	if choice != 0 {
		call := Call{ID: o.lastOperationID.Add(1)}
		if _, err := store.Put(ctx, key, call.formatValue()); err != nil || choice > 1 {
			return
		}
	}
	revision, err := store.Delete(ctx, key)
	if err == nil || classifyError(err) == outcomeUnknown {
		o.recorder.updateHistory(func(history *History) {
			history.Reverted.Deletes = append(history.Reverted.Deletes, KeyRevision{key, revision})
		})
	}
}

// runRevert undoes up to 2 s of changes. After a failure or a timeout, it resumes on another node.
func (o *Observers) runRevert(random *rand.Rand, region string) {
	time.Sleep(300 * time.Millisecond)
	keys := client.Prefix(getRevertedPrefix(region))
	revert := Revert{Keys: chooseElement(random, []client.Range{keys, keys, revertedKeys}), IsDryRun: random.IntN(5) == 0}
	revert.From = time.Now().UnixMicro() - random.Int64N(2)*random.Int64N(300_000)
	revert.To = max(o.workloadStartTime, revert.From-random.Int64N(2_000_000))
	job := client.Revert{
		Keys: revert.Keys, From: client.AsOf(revert.From), To: client.AsOf(revert.To), IsDryRun: revert.IsDryRun,
	}
	for attemptCount := 0; attemptCount < 3 && !revert.IsComplete; attemptCount++ {
		timeout := chooseElement(random, []time.Duration{300, 3000}) * time.Millisecond
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		err := chooseElement(random, o.nodes).store.Revert(ctx, &job, func(entry client.RevertEntry) error {
			difference := createDifferenceConverter(convertClientRow)(entry.Difference)
			revert.Entries = append(revert.Entries, RevertEntry{difference, entry.Outcome, entry.Revision})
			return nil
		})
		cancel()
		revert.IsComplete = err == nil
		if errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrExpired) {
			o.recorder.addViolation("reverts", "the valid revert %+v failed: %v", job, err)
		}
	}
	o.recorder.updateHistory(func(history *History) {
		history.Reverted.Reverts = append(history.Reverted.Reverts, revert)
	})
}

func (o *Observers) readRevertLog(ctx context.Context, finalCut uint64) error {
	var log []Version
	options := client.ChangesOptions{FromCut: new(uint64(0)), ToCut: &finalCut}
	for batch, err := range o.store.Changes(ctx, revertedKeys, options) {
		if err != nil {
			return fmt.Errorf("read the changes of %q through cut %d: %w", revertedKeys, finalCut, err)
		}
		for _, change := range batch.Changes {
			log = append(log, convertClientChange(change))
		}
	}
	o.recorder.updateHistory(func(history *History) { history.Reverted.Log = log })
	return nil
}
