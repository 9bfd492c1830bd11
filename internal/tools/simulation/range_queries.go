package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// StartRangeQueryLoad adds a client of the Ranges service to the running load. The History records its pages as reads
// of the keys that they cover. Its counts and differences must match scans, which the History records.
func (c *Cluster) StartRangeQueryLoad() {
	reader := c.NewClient("range-reader", c.Nodes...)
	c.workload.rangeQueryCounts = map[string]int{}
	c.workload.runClient(reader, reader.sendRangeQuery)
}

func (c *Client) sendRangeQuery(done func()) {
	cell := chooseElement(c.random, c.cluster.Initial.Cells)
	keyGroup := c.cluster.Scheduler.GetTime() / keyGroupLifetime
	keys := keyspace.NewPrefixRange([]byte(GetKeyPrefix(cell)))
	keys.Start = fmt.Appendf(nil, "%s%05d/", GetKeyPrefix(cell), max(keyGroup-1, 0))
	switch choice := c.random.IntN(4); {
	case choice == 0 || len(c.cluster.workload.targets) == 0:
		keys.End = fmt.Appendf(nil, "%s%05d/", GetKeyPrefix(cell), keyGroup+1)
		c.listReversePage(keys, done)
	case choice == 1:
		c.scanPage(keys, c.chooseTarget(), done)
	default:
		c.compareTargets(keys, c.chooseTarget(), c.chooseTarget(), done)
	}
}

// chooseTarget returns a recent snapshot, or a pin whose later history may have been collected.
func (c *Client) chooseTarget() Target {
	const recentTargetCount = 30
	w := &c.cluster.workload
	if len(w.pins) > 0 && c.random.IntN(3) == 0 {
		pin := chooseElement(c.random, w.pins)
		return Target{Cut: pin.Cut, AsOf: pin.AsOf, Pin: pin.Name}
	}
	return chooseElement(c.random, w.targets[max(len(w.targets)-recentTargetCount, 0):])
}

// normalizePage returns the keys that a page of keys covers, and sorts its rows in ascending order.
func (c *Client) normalizePage(
	page *replica.Page, keys keyspace.Range, order keyspace.Order, limit int,
) keyspace.Range {
	if order == keyspace.Descending {
		slices.Reverse(page.Rows)
	}
	if len(page.NextKey) > 0 {
		keys = (!order).SelectUnread(keys, page.NextKey)
	}
	for index, row := range page.Rows {
		if index >= limit || !keys.Contains(row.Key) || index > 0 && bytes.Compare(page.Rows[index-1].Key, row.Key) >= 0 {
			c.cluster.Failf("a page that covers %v with the limit %d has the rows %v", keys, limit, page.Rows)
		}
	}
	return keys
}

func (c *Client) listReversePage(keys keyspace.Range, done func()) {
	list := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: keys.Start, End: keys.End}
	record := c.cluster.History.BeginOperation(c.name, list, c.cluster.GetTimestamp())
	request := &cutlinev1.ListRangeRequest{
		Range: &cutlinev1.KeyRange{Start: keys.Start, End: keys.End}, Reverse: true, Limit: 1 + c.random.Uint32N(10),
	}
	sendRequest := func(running *node.Node, respond func(*cutlinev1.ListRangeResponse, error)) {
		running.Gateway.ListRange(0, request, serverTimeout, respond)
	}
	target := chooseElement(c.random, c.nodes)
	Request(target, attemptTimeout, sendRequest, func(response *cutlinev1.ListRangeResponse, err error) {
		defer done()
		if err != nil {
			record.Finish(&cutlinev1.Result{Error: cutlinev1.ConvertError(err)}, c.cluster.GetTimestamp())
			return
		}
		page := &replica.Page{Rows: response.Rows, NextKey: response.NextKey}
		record.Key = checker.ByteString(c.normalizePage(page, keys, keyspace.Descending, int(request.Limit)).Start)
		record.Finish(&cutlinev1.Result{Rows: page.Rows, Revision: response.Revision}, c.cluster.GetTimestamp())
		c.cluster.workload.rangeQueryCounts["listed_row"] += len(page.Rows)
	})
}

func (c *Client) newPageReader(handlePage func(*replica.Page)) pageReader {
	return pageReader{target: chooseElement(c.random, c.nodes), timeout: attemptTimeout, handlePage: handlePage}
}

func (c *Client) scanPage(keys keyspace.Range, target Target, done func()) {
	request := &cutlinev1.ScanRangeRequest{
		Range: &cutlinev1.KeyRange{Start: keys.Start, End: keys.End}, Snapshot: target.getSnapshot(),
		TimeoutMs: uint32(serverTimeout.Milliseconds()), Reverse: c.random.IntN(4) > 0, Limit: 1 + c.random.Uint64N(40),
	}
	read := &checker.SnapshotRead{
		Client: c.name, Cut: target.Cut, AsOf: target.AsOf, Pin: target.Pin, Call: c.cluster.GetTimestamp(),
	}
	var combined replica.Page
	reader := c.newPageReader(func(page *replica.Page) {
		combined.Rows = append(combined.Rows, page.Rows...)
		combined.NextKey = page.NextKey
	})
	openScan := func(running *node.Node, respond func(*gateway.Scan, error)) {
		running.Gateway.OpenRangeScan(request, respond)
	}
	reader.readScan(openScan, func(err error) {
		if err == nil {
			keys = c.normalizePage(&combined, keys, keyspace.Order(request.Reverse), int(request.Limit))
			read.Rows = checker.ConvertRows(combined.Rows...)
			c.cluster.workload.rangeQueryCounts["scanned_row"] += len(read.Rows)
		}
		read.Start = checker.ByteString(keys.Start)
		read.End = checker.ByteString(keys.End)
		c.recordSnapshotRead(read, err)
		done()
	})
}

// compareTargets runs a diff, and then a count and the scans against which it checks them.
func (c *Client) compareTargets(keys keyspace.Range, from, to Target, done func()) {
	request := &cutlinev1.DiffRequest{
		Range: &cutlinev1.KeyRange{Start: keys.Start, End: keys.End}, From: from.getSnapshot(), To: to.getSnapshot(),
		TimeoutMs: uint32(serverTimeout.Milliseconds()),
	}
	var differences []*cutlinev1.Difference
	rowCount := 0
	reader := c.newPageReader(func(page *replica.Page) {
		differences = append(differences, page.Differences...)
		rowCount += int(page.RowCount)
	})
	openDiff := func(running *node.Node, respond func(*gateway.Scan, error)) {
		running.Gateway.OpenDiff(request, gateway.DiffOptions{}, func(diff gateway.Diff, err error) {
			respond(diff.Scan, err)
		})
	}
	openCount := func(running *node.Node, respond func(*gateway.Scan, error)) {
		count := &cutlinev1.ScanRequest{Range: request.Range, Snapshot: request.To, TimeoutMs: request.TimeoutMs}
		running.Gateway.OpenCount(count, respond)
	}
	checkResults := func(fromRead, toRead *checker.SnapshotRead) {
		if fromRead.Outcome == checker.OutcomeOK && toRead.Outcome == checker.OutcomeOK {
			c.checkDifferences(differences, fromRead.Rows, toRead.Rows)
			if rowCount != len(toRead.Rows) {
				c.cluster.Failf("the count of %v at %+v is %d, and its scan has %d rows", keys, to, rowCount, len(toRead.Rows))
			}
		}
		done()
	}
	onSuccess := func(next func()) func(error) {
		return func(err error) {
			if err != nil {
				next = done
			}
			next()
		}
	}
	reader.readScan(openDiff, onSuccess(func() {
		reader.readScan(openCount, onSuccess(func() {
			c.Scan(ScanOptions{Target: from, Keys: keys}, func(fromRead *checker.SnapshotRead) {
				c.Scan(ScanOptions{Target: to, Keys: keys}, func(toRead *checker.SnapshotRead) { checkResults(fromRead, toRead) })
			})
		}))
	}))
}

// checkDifferences requires that differences are in key order, are true, and include each key whose value differs.
func (c *Client) checkDifferences(differences []*cutlinev1.Difference, fromRows, toRows []checker.Row) {
	pairs := map[checker.ByteString][2]checker.Row{}
	for side, rows := range [][]checker.Row{fromRows, toRows} {
		for _, row := range rows {
			pair := pairs[row.Key]
			pair[side] = row
			pairs[row.Key] = pair
		}
	}
	var previousKey checker.ByteString
	for _, difference := range differences {
		key := checker.ByteString(difference.Key)
		var actual [2]checker.Row
		for side, row := range []*cutlinev1.Row{difference.Previous, difference.Row} {
			if row != nil {
				actual[side] = checker.ConvertRows(row)[0]
				actual[side].Key = key
			}
		}
		if key <= previousKey || actual != pairs[key] || actual[0] == actual[1] {
			c.cluster.Failf("after key %q, a diff has %+v; the scans have %+v", previousKey, actual, pairs[key])
		}
		previousKey = key
		delete(pairs, key)
	}
	for _, key := range slices.Sorted(maps.Keys(pairs)) {
		if pair := pairs[key]; pair[0].Key != pair[1].Key || pair[0].Value != pair[1].Value {
			c.cluster.Failf("a diff omits %+v", pair)
		}
	}
	c.cluster.workload.rangeQueryCounts["difference"] += len(differences)
}
