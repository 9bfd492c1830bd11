package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	writersPerRegion = 3
	// Clients use one group of keys in each cell at a time. Groups change, which bounds
	// the work of the checker per key.
	keyGroupLifetime = 5 * time.Second
	registerCount    = 4
	maxPinCount      = 3
)

// workload is the state that the clients of StartLoad share.
type workload struct {
	isRunning   bool
	hasFeeds    bool
	hasRows     bool
	activeCount int
	// openEndedScanCount clients are scanning to the last key. Such scans have returned scannedRowCount rows.
	openEndedScanCount, scannedRowCount int
	valueCount                          int
	meanDelay                           time.Duration
	lastWrite                           *checker.Operation
	knownRevisions                      map[string]int64
	targets                             []Target
	pins                                []*checker.Pin
	pinCount                            int
	// rangeQueryCounts counts the results of StartRangeQueryLoad that were checked, by kind.
	rangeQueryCounts map[string]int
}

// StartLoad starts clients in every region. Each waits meanDelay on average between requests.
func (c *Cluster) StartLoad(meanDelay time.Duration) {
	w := &c.workload
	w.isRunning, w.meanDelay, w.knownRevisions = true, meanDelay, make(map[string]int64)
	for regionIndex := range c.config.RegionCount {
		nodes := c.ListRegionNodes(regionIndex)
		for index := range writersPerRegion {
			writer := c.NewClient(fmt.Sprintf("writer-%d-%d", regionIndex, index), nodes...)
			w.runClient(writer, writer.sendOperation)
		}
		reader := c.NewClient(fmt.Sprintf("reader-%d", regionIndex), nodes...)
		w.runClient(reader, reader.sendSnapshotRequest)
	}
}

// StopLoad waits for the requests in progress.
func (c *Cluster) StopLoad() {
	w := &c.workload
	w.isRunning = false
	stoppedAt, initialRowCount := c.Scheduler.GetTime(), w.scannedRowCount
	c.WaitUntil(time.Minute, "the clients have stopped", func() bool { return w.activeCount == w.openEndedScanCount })
	// A scan to the last key takes a round trip between regions for every few rows, so its time depends on their number.
	const maxRowDuration = 200 * time.Millisecond
	for w.activeCount > 0 {
		rowCount := w.scannedRowCount - initialRowCount
		if duration := c.Scheduler.GetTime() - stoppedAt; duration > time.Minute+time.Duration(rowCount)*maxRowDuration {
			c.Failf("the last scans have taken %v for %d rows", duration, rowCount)
		}
		scannedRowCount := w.scannedRowCount
		c.WaitUntil(time.Minute, "the clients have stopped, or a scan has advanced", func() bool { return w.activeCount == 0 || w.scannedRowCount > scannedRowCount })
	}
}

func (w *workload) runClient(client *Client, send func(done func())) {
	w.activeCount++
	var step func()
	step = func() {
		if !w.isRunning {
			w.activeCount--
			return
		}
		send(func() { client.cluster.Scheduler.Schedule(chooseDuration(client.random, 0, 2*w.meanDelay), step) })
	}
	step()
}

// GetKeyPrefix returns a prefix of keys that lie in cell.
func GetKeyPrefix(cell directory.Cell) string { return string(cell.Range.Start) + "!/" }

func (c *Client) newValue() []byte {
	c.cluster.workload.valueCount++
	return append(fmt.Appendf(nil, "v%d", c.cluster.workload.valueCount), bytes.Repeat([]byte{'.'}, c.random.IntN(100))...)
}

// chooseCell prefers the cells of the client's region.
func (c *Client) chooseCell() directory.Cell {
	for {
		if cell := chooseElement(c.random, c.cluster.Initial.Cells); cell.Region == c.nodes[0].Identity.Region || c.random.IntN(16) == 0 {
			return cell
		}
	}
}

func (c *Client) sendOperation(done func()) {
	w := &c.cluster.workload
	prefix := fmt.Sprintf("%s%05d/", GetKeyPrefix(c.chooseCell()), c.cluster.Scheduler.GetTime()/keyGroupLifetime)
	key := fmt.Sprintf("%sregister-%d", prefix, c.random.IntN(registerCount))
	operation := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)}
	switch percentile := c.random.IntN(100); {
	case percentile < 30:
		operation.Type, operation.Value = cutlinev1.OperationType_OPERATION_TYPE_PUT, c.newValue()
	case percentile < 40:
		operation.Type = cutlinev1.OperationType_OPERATION_TYPE_DELETE
	case percentile < 55:
		operation.Type, operation.Key, operation.Delta = cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, []byte(prefix+"counter"), 1+c.random.Int64N(1000)
	case percentile < 60:
		operation.Key = []byte(prefix + "counter")
	case percentile < 66:
		keys := keyspace.NewPrefixRange([]byte(prefix))
		operation.Type, operation.Key, operation.End = cutlinev1.OperationType_OPERATION_TYPE_LIST, keys.Start, keys.End
	case percentile < 67:
		// This list may continue into the next cells.
		operation.Type, operation.Limit = cutlinev1.OperationType_OPERATION_TYPE_LIST, 8
	}
	if (operation.Value != nil || operation.Type == cutlinev1.OperationType_OPERATION_TYPE_DELETE) && c.random.IntN(5) < 2 {
		operation.IfRevision = new(w.knownRevisions[key] - int64(c.random.IntN(4)/3)*min(1, w.knownRevisions[key]))
	}
	c.Execute(operation, func(record *checker.Operation) {
		if record.Outcome == checker.OutcomeOK && operation.Type.IsWrite() {
			w.lastWrite, w.knownRevisions[string(record.Key)] = record, record.Revision
			if record.Kind == checker.KindDelete {
				delete(w.knownRevisions, key)
			}
		}
		done()
	})
}

func (c *Client) sendSnapshotRequest(done func()) {
	w := &c.cluster.workload
	readCut := func(cut *checker.CutObservation) {
		if cut.Outcome != checker.OutcomeOK {
			done()
			return
		}
		w.targets = append(w.targets, Target{Cut: cut.Number})
		c.scanTarget(Target{Cut: cut.Number}, done)
	}
	switch percentile := c.random.IntN(100); {
	case percentile < 25 || w.lastWrite == nil || len(w.targets) == 0:
		c.GetCut(&cutlinev1.GetCutRequest{}, readCut)
	case percentile < 35:
		write := &cutlinev1.WriteReference{Key: []byte(w.lastWrite.Key), Revision: w.lastWrite.Revision}
		c.GetCut(&cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Containing{Containing: write}}, readCut)
	case percentile < 45:
		number := max(c.cluster.GetDirectory().GetFirstCut(0), chooseElement(c.random, w.targets).Cut) + c.random.Uint64N(2)
		c.GetCut(&cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Number{Number: number}}, readCut)
	case percentile < 60:
		target := Target{AsOf: chooseElement(c.random, []int64{w.lastWrite.Revision, w.lastWrite.Revision - 1, c.cluster.GetTrueTime()})}
		w.targets = append(w.targets, target)
		c.scanTarget(target, done)
	case percentile < 85:
		c.scanTarget(chooseElement(c.random, w.targets), done)
	case percentile < 96 && len(w.pins) > 0:
		pin := chooseElement(c.random, w.pins)
		c.scanTarget(Target{Cut: pin.Cut, AsOf: pin.AsOf, Pin: pin.Name}, done)
	default:
		c.changePins(done)
	}
}

// changePins pins an earlier snapshot, which may be expiring, or deletes a pin other than the oldest.
func (c *Client) changePins(done func()) {
	w := &c.cluster.workload
	if len(w.pins) >= maxPinCount {
		index := 1 + c.random.IntN(len(w.pins)-1)
		pin := w.pins[index]
		w.pins = slices.Delete(w.pins, index, index+1)
		c.DeletePin(pin, func(error) { done() })
		return
	}
	w.pinCount++
	c.CreatePin(fmt.Sprintf("pin-%d", w.pinCount), chooseElement(c.random, w.targets), func(record *checker.Pin, err error) {
		if err == nil {
			w.pins = append(w.pins, record)
		}
		done()
	})
}

// scanTarget scans one cell, often on a chosen replica, or sometimes on into the next cells.
func (c *Client) scanTarget(target Target, done func()) {
	cell := c.chooseCell()
	c.getRegisters(target, cell)
	options := ScanOptions{Target: target, Keys: cell.Range}
	if age := c.cluster.Scheduler.GetTime() / keyGroupLifetime; age > 4 {
		options.Keys.Start = fmt.Appendf(nil, "%s%05d/", GetKeyPrefix(cell), age-4)
	}
	if percentile := c.random.IntN(100); percentile < 60 {
		options.Replica = chooseElement(c.random, c.cluster.ListReplicaNodes(cell.ID)).Identity.Name
	} else if percentile < 63 {
		c.scanToLastKey(options, done)
		return
	}
	c.Scan(options, func(*checker.SnapshotRead) { done() })
}

func (c *Client) scanToLastKey(options ScanOptions, done func()) {
	w := &c.cluster.workload
	w.openEndedScanCount++
	var lastKey []byte
	options.Keys.End = nil
	options.ObservePage = func(page *replica.Page) {
		for _, row := range page.Rows {
			if bytes.Compare(row.Key, lastKey) <= 0 {
				c.cluster.Failf("a scan returned key %q after %q", row.Key, lastKey)
			}
			lastKey = append(lastKey[:0], row.Key...)
			w.scannedRowCount++
		}
	}
	c.Scan(options, func(*checker.SnapshotRead) {
		w.openEndedScanCount--
		done()
	})
}
