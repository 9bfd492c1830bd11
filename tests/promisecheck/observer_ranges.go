package main

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/muralto/cutline/client"
)

// startRangeReaders starts one reader of pages, counts and diffs of checkedKeys for each node. Unlike the actors, they
// use pins, single replicas, and snapshots of the whole run, whose history is in files.
func (o *Observers) startRangeReaders(ctx context.Context, running *sync.WaitGroup) {
	for index, node := range o.nodes {
		random := o.createRandom(9000 + index)
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				if o.latestCut.Load() != 0 {
					o.runRangeQuery(random, node)
				}
			}
		})
	}
}

func (o *Observers) choosePastSnapshot(random *rand.Rand, source string, keys client.Range) Snapshot {
	snapshot := Snapshot{Cut: o.latestCut.Load()}
	switch choice, pins := random.IntN(4), o.listPins(); {
	case choice == 0:
		snapshot.Cut = o.chooseCut(random, math.MaxInt)
	case choice == 1:
		snapshot = Snapshot{AsOf: time.Now().UnixMicro() - random.Int64N(o.recorder.getElapsed().Microseconds()/2)}
	case choice == 2 && len(pins) > 0:
		snapshot = chooseElement(random, pins)
	}
	snapshot.Source = source
	snapshot.Keys = keys
	return snapshot
}

// getNamedSelector is getSelector, but selects a pin by its name.
func (s *Snapshot) getNamedSelector() client.Snapshot {
	if s.IsPinned {
		return client.AtPin(s.PinName)
	}
	return s.getSelector()
}

func (o *Observers) runRangeQuery(random *rand.Rand, node *Node) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	source := node.name
	keys := chooseElement(random, []client.Range{checkedKeys, client.Prefix(chooseElement(random, shards).prefix)})
	var options []client.ReadOption
	if random.IntN(3) == 0 {
		status, err := getStatus(node.store)
		if err != nil {
			return
		}
		cell := chooseElement(random, listCheckedCells(status))
		replicas := cell.Replicas
		for _, mirror := range cell.Mirrors {
			replicas = append(replicas, mirror.Node)
		}
		replica := chooseElement(random, replicas)
		source = "replica " + replica
		keys = getCellRange(cell)
		options = append(options, client.FromReplica(replica))
	}
	snapshot := o.choosePastSnapshot(random, source, keys)
	other := snapshot
	var err error
	switch random.IntN(5) {
	case 0:
		err = o.recordCount(ctx, node.store, snapshot, options)
	case 1, 2:
		err = o.recordPage(ctx, node.store, SnapshotPage{snapshot, choosePageOptions(random)}, options)
	default:
		other = o.choosePastSnapshot(random, source, keys)
		err = o.recordDiff(ctx, node.store, snapshot, other, options)
	}
	isExpired := errors.Is(err, client.ErrExpired) && (!o.settings.usesRecovery || !strings.Contains(err.Error(), "lost"))
	if isExpired && o.isRetained(snapshot) && o.isRetained(other) {
		o.recorder.addViolation("retention", "a range query needs %v and %v, which must be retained: %v",
			&snapshot, &other, err)
	}
}

func (o *Observers) recordCount(
	ctx context.Context, store *client.Client, snapshot Snapshot, options []client.ReadOption,
) error {
	options = append(options, client.AtSnapshot(snapshot.getNamedSelector()))
	rowCount, err := store.CountRows(ctx, snapshot.Keys, nil, options...)
	if err == nil {
		count := SnapshotCount{snapshot, rowCount}
		o.recorder.updateHistory(func(history *History) { history.Counts = append(history.Counts, count) })
	}
	return err
}

func (o *Observers) recordPage(
	ctx context.Context, store *client.Client, page SnapshotPage, options []client.ReadOption,
) (err error) {
	options = append(append(options, page.Options.listReadOptions()...), client.WithLimit(page.Options.Limit))
	rows := store.Scan(ctx, page.Snapshot.Keys, page.Snapshot.getNamedSelector(), options...)
	page.Snapshot.Rows, err = collectElements(rows, convertRow)
	if err == nil {
		o.recorder.updateHistory(func(history *History) { history.Pages = append(history.Pages, page) })
	}
	return err
}

func (o *Observers) recordDiff(
	ctx context.Context, store *client.Client, from, to Snapshot, options []client.ReadOption,
) error {
	lines := store.Diff(ctx, from.Keys, from.getNamedSelector(), to.getNamedSelector(), options...)
	differences, err := collectElements(lines, createDifferenceConverter(convertRow))
	if err == nil || len(differences) > 0 {
		diff := SnapshotDiff{from, to, differences, err == nil}
		o.recorder.updateHistory(func(history *History) { history.Diffs = append(history.Diffs, diff) })
	}
	return err
}
