package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// createPins pins the latest cut or the current time every 5 s.
func (o *Observers) createPins(ctx context.Context) {
	for index := 0; ctx.Err() == nil; index++ {
		pin := Snapshot{Cut: o.latestCut.Load(), IsPinned: true, PinName: fmt.Sprintf("pin-%d", index)}
		if index%2 == 0 || pin.Cut == 0 {
			pin.Cut, pin.AsOf = 0, time.Now().UnixMicro()
		}
		if _, err := o.store.CreatePin(
			ctx,
			pin.PinName,
			pin.getSelector(),
			0,
			client.PinKeys(checkedKeys),
		); err == nil {
			o.pinTimes.Store(pin.PinName, time.Now().UnixMicro())
			o.pins.Store(new(append(o.listPins(), pin)))
		}
		select {
		case <-ctx.Done():
		case <-time.After(5 * time.Second):
		}
	}
}

func (o *Observers) listPins() []Snapshot {
	if pins := o.pins.Load(); pins != nil {
		return slices.Clone(*pins)
	}
	return nil
}

func (s *Snapshot) getSelector() client.Snapshot {
	if s.Cut != 0 {
		return client.AtCut(s.Cut)
	}
	return client.AsOf(s.AsOf)
}

// isRetained reports whether snapshot is pinned, or at least 1 s inside the retention window.
func (o *Observers) isRetained(snapshot Snapshot) bool {
	snapshotTime := snapshot.AsOf
	if cut, isKnown := o.cutsByNumber.Load(snapshot.Cut); isKnown {
		snapshotTime = cut.(Cut).SealedAt
	}
	return snapshot.IsPinned || time.Since(time.UnixMicro(snapshotTime)) < o.settings.retention-time.Second
}

// startReaders starts the creation of pins, and one reader of snapshots for each node.
func (o *Observers) startReaders(ctx context.Context, running *sync.WaitGroup) {
	running.Go(func() { o.createPins(ctx) })
	for index, node := range o.nodes {
		random := o.createRandom(500 + index)
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				o.runRandomRead(random, node)
			}
		})
	}
}

func (o *Observers) runRandomRead(random *rand.Rand, node *Node) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	latestCut, cause := o.latestCut.Load(), o.latestCause.Load()
	if latestCut == 0 || cause == nil {
		return
	}
	shard := chooseElement(random, shards)
	keys := chooseElement(random, []client.Range{checkedKeys, client.Prefix(shard.prefix)})
	snapshot := Snapshot{Source: node.name, Keys: keys}
	switch random.IntN(6) {
	case 0, 1:
		snapshot.Cut = latestCut
	case 2:
		snapshot.Cut = o.chooseCut(random, math.MaxInt)
	case 3:
		snapshot.AsOf = cause.Revision - random.Int64N(2)
	case 4:
		snapshot.AsOf = time.Now().UnixMicro() - random.Int64N(2)*random.Int64N(o.recorder.getElapsed().Microseconds()/2)
	case 5:
		pins := o.listPins()
		if len(pins) == 0 {
			return
		}
		snapshot = chooseElement(random, pins)
		snapshot.Source, snapshot.Keys = node.name, keys
	}
	switch choice := random.IntN(10); {
	case choice < 4:
		o.scanSnapshot(ctx, node.store, snapshot)
	case choice < 7:
		if status, err := getStatus(node.store); err == nil {
			cell := chooseElement(random, listCheckedCells(status))
			o.scanReplicas(ctx, node.store, cell, snapshot)
		}
	case choice < 8:
		o.readInterval(ctx, node.store, keys, min(latestCut, o.chooseCut(random, 200)), latestCut)
	case choice < 9:
		o.readKeyHistory(ctx, node.store, fmt.Sprintf("%sregister/%d", shard.prefix, random.IntN(registerCount)))
	default:
		if cut, err := node.store.WaitForCut(ctx, cause.Key, cause.Revision); err == nil {
			o.recorder.updateHistory(
				func(history *History) { history.CutLookups = append(history.CutLookups, CutLookup{*cause, cut.Number}) },
			)
		}
	}
}

func getCellRange(cell *cutlinev1.CellStatus) client.Range {
	return client.Between(string(cell.Start), string(cell.End)).Intersect(checkedKeys)
}

func listCheckedCells(status *cutlinev1.Status) (cells []*cutlinev1.CellStatus) {
	for _, cell := range status.Cells {
		if !getCellRange(cell).IsEmpty() {
			cells = append(cells, cell)
		}
	}
	return cells
}

// scanReplicas reads snapshot within cell from each of its replicas, and reports whether all answered.
func (o *Observers) scanReplicas(
	ctx context.Context,
	store *client.Client,
	cell *cutlinev1.CellStatus,
	snapshot Snapshot,
) bool {
	isComplete := true
	for _, replica := range cell.Replicas {
		snapshot.Source, snapshot.Keys = "replica "+replica, getCellRange(cell)
		isComplete = o.scanSnapshot(ctx, store, snapshot, client.FromReplica(replica)).IsComplete && isComplete
	}
	for _, mirror := range cell.Mirrors {
		snapshot.Source, snapshot.Keys = "mirror "+mirror.Node, getCellRange(cell)
		o.scanSnapshot(ctx, store, snapshot, client.FromReplica(mirror.Node))
	}
	return isComplete
}

// scanSnapshot reads and records the rows of the range and the cut or time in snapshot.
func (o *Observers) scanSnapshot(
	ctx context.Context,
	store *client.Client,
	snapshot Snapshot,
	options ...client.ReadOption,
) Snapshot {
	selector := snapshot.getSelector()
	snapshot.IsComplete = true
	for row, err := range store.Scan(ctx, snapshot.Keys, selector, options...) {
		if err != nil {
			if errors.Is(err, client.ErrExpired) {
				o.recorder.updateHistory(func(history *History) { history.ExpiredScanCount++ })
				if o.isRetained(snapshot) && (!o.settings.usesRecovery || !strings.Contains(err.Error(), "lost")) {
					o.recorder.addViolation("retention", "%v (IsPinned=%t) must be retained: %v", &snapshot, snapshot.IsPinned, err)
				}
			}
			snapshot.IsComplete = false
			break
		}
		snapshot.Rows = append(snapshot.Rows, convertRow(row))
	}
	if snapshot.IsComplete || len(snapshot.Rows) > 0 {
		o.recorder.updateHistory(func(history *History) { history.Snapshots = append(history.Snapshots, snapshot) })
	}
	return snapshot
}

func readChanges(
	ctx context.Context,
	store client.SnapshotSource,
	keys client.Range,
	fromCut, toCut uint64,
) ([]Change, error) {
	var feed Feed
	for batch, err := range store.Changes(ctx, keys, client.ChangesOptions{FromCut: &fromCut, ToCut: &toCut}) {
		if err != nil {
			return nil, err
		}
		feed.addUpdate(batch.Changes, 0)
	}
	return feed.Changes, nil
}

func (o *Observers) readInterval(ctx context.Context, store *client.Client, keys client.Range, fromCut, toCut uint64) {
	from := o.scanSnapshot(ctx, store, Snapshot{Source: "interval", Keys: keys, Cut: fromCut})
	to := o.scanSnapshot(ctx, store, Snapshot{Source: "interval", Keys: keys, Cut: toCut})
	changes, err := readChanges(ctx, store, keys, fromCut, toCut)
	if err == nil && from.IsComplete && to.IsComplete {
		o.recorder.updateHistory(
			func(history *History) { history.Intervals = append(history.Intervals, Interval{from, to, changes}) },
		)
	}
}

func (o *Observers) readKeyHistory(ctx context.Context, store *client.Client, key string) {
	if o.settings.retention < defaultRetention {
		return // checkKeyHistories expects all versions.
	}
	result := KeyHistory{Key: key, CallTime: o.recorder.getElapsed()}
	for change, err := range store.History(ctx, key) {
		if err != nil {
			return
		}
		result.Changes = append(result.Changes, convertChange(change))
	}
	o.recorder.updateHistory(func(history *History) { history.KeyHistories = append(history.KeyHistories, result) })
}
