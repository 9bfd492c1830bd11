package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
)

// archiveInterval is short, so that most faults hit an upload.
const archiveInterval = "2s"

func (c *Cluster) listArchiveURLs() (urls []string) {
	for _, region := range regionNames {
		urls = append(urls, "file://"+filepath.Join(c.directory, "archive-"+region))
	}
	return urls
}

// createArchives gives each region an archive, and opens them.
func (c *Cluster) createArchives() (archive *client.Archive, err error) {
	for index, url := range c.listArchiveURLs() {
		if err := c.runCutline(context.Background(), "archive", "set", url, "--region", regionNames[index], "--interval", archiveInterval); err != nil {
			return nil, err
		}
	}
	err = retryUntilSuccess(recoveryTimeout, func() error {
		archive, err = bulk.OpenArchive(context.Background(), c.listArchiveURLs()...)
		return err
	})
	return archive, err
}

// startArchiveReader reads random earlier snapshots from archive while the faults run. Those may not be archived yet.
func (o *Observers) startArchiveReader(ctx context.Context, running *sync.WaitGroup, archive *client.Archive) {
	random := o.createRandom(900)
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
			first, second := o.chooseCut(random, math.MaxInt), o.chooseCut(random, math.MaxInt)
			keys := chooseElement(random, []client.Range{checkedKeys, client.Prefix(chooseElement(random, shards).prefix)})
			err := o.readArchivedCuts(archive, keys, min(first, second), min(max(first, second), min(first, second)+400))
			if err != nil && !errors.Is(err, client.ErrRefused) && (!o.settings.usesRecovery || !errors.Is(err, client.ErrExpired)) {
				o.recorder.addViolation("archive", "%v", err)
			}
		}
	})
}

// checkFinalArchive requires that the final cut is archived, and with it every earlier one.
func (o *Observers) checkFinalArchive(archive *client.Archive) error {
	final := o.finalCut.Load()
	if final == nil {
		return nil // This is already a violation.
	}
	firstNumber := uint64(1)
	if o.settings.usesRecovery {
		firstNumber = final.Number // A feed ends at a lost interval.
	}
	return retryUntilSuccess(recoveryTimeout, func() error { return o.readArchivedCuts(archive, checkedKeys, firstNumber, final.Number) })
}

// readArchivedCuts records two cuts of keys, the changes between them, and the other key spaces at the later one. The checks
// treat them like the answers of a node.
func (o *Observers) readArchivedCuts(archive *client.Archive, keys client.Range, fromCut, toCut uint64) error {
	ctx := context.Background()
	cut, err := archive.GetCut(ctx, toCut)
	if err != nil {
		return err
	}
	snapshots := []Snapshot{{Cut: fromCut}, {Cut: toCut}, {AsOf: cut.SealedAt}}
	for index := range snapshots {
		snapshot := &snapshots[index]
		snapshot.Source, snapshot.Keys, snapshot.IsComplete = "the archive", keys, true
		err := archive.ScanBorrowing(ctx, keys, snapshot.getSelector(), func(row *cutlinev1.Row) bool {
			converted := client.Row{Key: string(row.Key), Value: row.Value, Revision: row.Revision, CreateRevision: row.CreateRevision, Version: row.Version}
			snapshot.Rows = append(snapshot.Rows, convertRow(converted))
			return true
		})
		if err != nil {
			return fmt.Errorf("%v: %w", snapshot, err)
		}
	}
	changes, err := readChanges(ctx, archive, keys, fromCut, toCut)
	if err != nil {
		return fmt.Errorf("the archived changes from cut %d to %d: %w", fromCut, toCut, err)
	}
	o.recorder.updateHistory(func(history *History) {
		history.Snapshots = append(history.Snapshots, snapshots...)
		history.Intervals = append(history.Intervals, Interval{snapshots[0], snapshots[1], changes})
	})
	if cut.Watermark <= o.workloadStartTime {
		return nil
	}
	for _, space := range []KeySpace{leaseSpace, transferSpace} {
		call := &Call{ID: o.lastOperationID.Add(1), Kind: "scan-archive", CallTime: time.Now().UnixMicro(), ReadsAllAccounts: space == transferSpace}
		var rows []Version
		err := archive.ScanBorrowing(ctx, space.getKeys(), client.AtCut(toCut), func(row *cutlinev1.Row) bool {
			rows = append(rows, convertAPIRows(row)...)
			return true
		})
		if err != nil {
			return fmt.Errorf("the archived keys %q at cut %d: %w", space.getKeys(), toCut, err)
		}
		call.Reads = buildReads(space.getKeys(), cut.SnapshotRanges)
		assignRows(call.Reads, rows)
		(&Actor{Observers: o, space: space}).finishCall(call, nil)
	}
	return nil
}
