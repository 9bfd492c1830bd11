package main

import (
	"context"
	"slices"
	"time"

	"github.com/muralto/cutline/client"
)

var snapshotViews = []string{"at-cut", "as-reported", "as-of"}

// queryRange reads pages, a count or a diff.
func (a *Actor) queryRange() {
	defer time.Sleep(100 * time.Millisecond)
	queries := []func(client.Range){a.readPages, a.readPages, a.countRows, a.readDiff}
	chooseElement(a.random, queries)(a.chooseRange())
}

// readPages reads up to three consecutive pages of keys, with a list or a scan.
func (a *Actor) readPages(keys client.Range) {
	options := choosePageOptions(a.random)
	kind, readPage := "list-page", a.listPage
	if a.random.IntN(2) == 0 {
		kind, readPage = "scan-page", a.scanPage
	}
	for pageCount := 0; pageCount < 3 && !keys.IsEmpty(); pageCount++ {
		call := a.runCall(&Call{Kind: kind, Page: &Page{PageOptions: options, Keys: keys}}, readPage)
		_, keys = call.Page.divideKeys()
	}
}

// listPage records each row as a linearizable read.
func (a *Actor) listPage(ctx context.Context, call *Call) error {
	page := call.Page
	rows, err := collectElements(a.store.List(ctx, page.Keys, page.Limit, page.listReadOptions()...), convertClientRow)
	for _, row := range rows {
		page.RowKeys = append(page.RowKeys, row.Key)
		call.Reads = append(call.Reads, Read{getKeyRange(row.Key), row.Revision, []Version{row}, true})
	}
	call.ListedKeys, _ = page.divideKeys()
	return err
}

// scanPage records the rows as an exact read of the keys that the page covers.
func (a *Actor) scanPage(ctx context.Context, call *Call) error {
	page := call.Page
	snapshot, reads, err := a.chooseSnapshot(ctx, page.Keys, chooseElement(a.random, snapshotViews))
	if err != nil {
		return err
	}
	options := append(page.listReadOptions(), client.WithLimit(page.Limit))
	rows, err := collectElements(a.store.Scan(ctx, page.Keys, snapshot, options...), convertClientRow)
	if err != nil {
		return err
	}
	for _, row := range rows {
		page.RowKeys = append(page.RowKeys, row.Key)
	}
	covered, _ := page.divideKeys()
	for _, read := range reads {
		if keys := read.Keys.Intersect(covered); !keys.IsEmpty() {
			call.Reads = append(call.Reads, Read{Keys: keys, Revision: read.Revision})
		}
	}
	if page.IsReverse {
		slices.Reverse(rows)
	}
	if len(call.Reads) > 0 { // Otherwise the last key is outside page.Keys, which checkPage reports.
		assignRows(call.Reads, rows)
	}
	return nil
}

func (a *Actor) countRows(keys client.Range) {
	kind := chooseElement(a.random, []string{"list-count", "scan-count"})
	a.runCall(&Call{Kind: kind}, func(ctx context.Context, call *Call) error {
		var options []client.ReadOption
		var positions []Read
		if kind == "scan-count" {
			snapshot, reads, err := a.chooseSnapshot(ctx, keys, chooseElement(a.random, snapshotViews))
			if err != nil {
				return err
			}
			positions = reads
			options = append(options, client.AtSnapshot(snapshot))
		}
		rowCount, err := a.store.CountRows(ctx, keys, nil, options...)
		if err == nil {
			call.RowCount = &RowCount{keys, positions, rowCount}
		}
		return err
	})
}

// readDiff compares two independent snapshots, so either may be the earlier one, also for only some cells.
func (a *Actor) readDiff(keys client.Range) {
	a.runCall(&Call{Kind: "diff"}, func(ctx context.Context, call *Call) error {
		from, fromPositions, err := a.chooseSnapshot(ctx, keys, chooseElement(a.random, snapshotViews))
		if err != nil {
			return err
		}
		to, toPositions, err := a.chooseSnapshot(ctx, keys, chooseElement(a.random, snapshotViews))
		if err != nil {
			return err
		}
		differences, err := collectElements(a.store.Diff(ctx, keys, from, to), createDifferenceConverter(convertClientRow))
		if err == nil {
			call.Diff = &Diff{keys, fromPositions, toPositions, differences}
		}
		return err
	})
}
