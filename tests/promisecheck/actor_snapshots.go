package main

import (
	"context"
	"errors"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// readSnapshot gets or scans at a recent time, or in either view of a recent cut.
func (a *Actor) readSnapshot() {
	defer time.Sleep(50 * time.Millisecond)
	view := chooseElement(a.random, []string{"at-cut", "at-cut", "as-reported", "as-of"})
	kind, keys, readRows := "get-"+view, getKeyRange(a.chooseKey()), a.getAtSnapshot
	if a.random.IntN(3) == 0 {
		kind, keys = "scan-"+view, a.chooseRange()
		readRows = a.scanAtSnapshot
	}
	a.runCall(&Call{Kind: kind}, func(ctx context.Context, call *Call) error {
		snapshot, reads, err := a.chooseSnapshot(ctx, keys, view)
		if err != nil {
			return err
		}
		rows, err := readRows(ctx, keys, snapshot)
		if err != nil {
			return err
		}
		assignRows(reads, rows)
		call.Reads = reads
		call.ReadsAllAccounts = keys == transferSpace.getKeys() && !snapshot.IsAsReported()
		return nil
	})
}

// chooseSnapshot returns a snapshot, and a Read without rows for each of its positions within keys. The cut can come
// from another node, so a.store may not have received it yet.
func (a *Actor) chooseSnapshot(ctx context.Context, keys client.Range, view string) (client.Snapshot, []Read, error) {
	if view == "as-of" {
		revision := a.chooseRecentTime()
		return client.AsOf(revision), []Read{{Keys: keys, Revision: revision}}, nil
	}
	store := chooseElement(a.random, []*client.Client{a.store, chooseElement(a.random, a.nodes).store})
	cut, err := store.GetLatestCut(ctx, client.WithRanges(keys))
	if err == nil && a.random.IntN(2) == 0 {
		cut, err = store.FindCutSealedBy(ctx, a.chooseRecentTime(), client.WithRanges(keys))
	}
	snapshot, ranges := client.AtCut(cut.Number), cut.SnapshotRanges
	if view == "as-reported" {
		snapshot, ranges = snapshot.AsReported(), cut.Ranges
	}
	return snapshot, buildReads(keys, ranges), err
}

func (a *Actor) getAtSnapshot(ctx context.Context, keys client.Range, snapshot client.Snapshot) ([]Version, error) {
	row, err := a.store.Get(ctx, keys.Start, client.AtSnapshot(snapshot))
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	}
	return []Version{convertClientRow(row)}, err
}

// scanAtSnapshot also compares the digests of two nodes.
func (a *Actor) scanAtSnapshot(ctx context.Context, keys client.Range, snapshot client.Snapshot) ([]Version, error) {
	var rows []Version
	err := a.store.ScanBorrowing(ctx, keys, snapshot, func(row *cutlinev1.Row) bool {
		rows = append(rows, convertAPIRows(row)...)
		return true
	}, client.WithoutPin())
	if err != nil {
		return nil, err
	}
	first, firstError := a.store.Digest(ctx, keys, snapshot)
	second, secondError := chooseElement(a.random, a.nodes).store.Digest(ctx, keys, snapshot, client.ExpectManyRows())
	if firstError == nil && secondError == nil && (first != second || first.RowCount != uint64(len(rows))) {
		a.recorder.addViolation("digests", "the digests of %q at %v are %v and %v, and the scan has %d rows",
			keys, snapshot, first, second, len(rows))
	}
	return rows, nil
}

// buildReads returns a Read without rows for each of ranges that overlaps keys.
func buildReads(keys client.Range, ranges []client.RangePosition) []Read {
	var reads []Read
	for _, part := range ranges {
		reads = append(reads, Read{Keys: part.Intersect(keys), Revision: part.Position})
	}
	return slices.DeleteFunc(reads, func(read Read) bool { return read.Keys.IsEmpty() })
}

func assignRows(reads []Read, rows []Version) {
	for _, row := range rows {
		// A row outside keys goes to the first read, which is then not exact.
		index := max(0, slices.IndexFunc(reads, func(read Read) bool { return read.Keys.Contains(row.Key) }))
		reads[index].Rows = append(reads[index].Rows, row)
	}
}
