// Package logqueue decouples a process from the reader of its log. A write to a full pipe would
// otherwise block the event loop that logs, and then every goroutine that shares its logger.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// maxQueueBytes bounds the records that wait, except that an empty queue accepts one of any size.
const maxQueueBytes = 1 << 20

// Writer passes records to its destination in order, with one Write call each. It drops and counts
// those that exceed its queue or that the destination rejects. It is safe for concurrent use.
type Writer struct {
	destination io.Writer

	mutex sync.Mutex
	// records starts with the one that is being written.
	records    [][]byte
	queueBytes int
	// drained is nil unless a goroutine is writing, which closes it when it ends.
	drained                     chan struct{}
	droppedCount, reportedCount uint64
	reportDrops                 func(droppedCount uint64)
}

// NewWriter returns a Writer, which has a goroutine only while it holds records.
func NewWriter(destination io.Writer) *Writer {
	return &Writer{destination: destination, reportDrops: func(uint64) {}}
}

// SetDropReporter makes w call reportDrops when the destination has caught up after droppedCount
// records were dropped. reportDrops may write to w.
func (w *Writer) SetDropReporter(reportDrops func(droppedCount uint64)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.reportDrops = reportDrops
}

// Write queues or drops record. It never waits for the destination, and never fails.
func (w *Writer) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queueBytes > 0 && w.queueBytes+len(record) > maxQueueBytes {
		w.droppedCount++
		return len(record), nil
	}
	w.records = append(w.records, bytes.Clone(record))
	w.queueBytes += len(record)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.writeRecords()
	}
	return len(record), nil
}

func (w *Writer) writeRecords() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.records) > 0 {
		record := w.records[0]
		w.mutex.Unlock()
		_, err := w.destination.Write(record)
		w.mutex.Lock()
		w.records[0] = nil
		w.records = w.records[1:]
		w.queueBytes -= len(record)
		if err != nil {
			// A report would fail too, and cause the next report without end.
			w.droppedCount++
		} else if len(w.records) == 0 && w.reportedCount < w.droppedCount {
			w.reportNewDrops()
		}
	}
	close(w.drained)
	w.drained = nil
}

// reportNewDrops requires the mutex, and releases it during the callback.
func (w *Writer) reportNewDrops() {
	reportDrops := w.reportDrops
	newCount := w.droppedCount - w.reportedCount
	w.reportedCount = w.droppedCount
	w.mutex.Unlock()
	defer w.mutex.Lock()
	reportDrops(newCount)
}

// GetDroppedCount returns the number of records that were dropped so far.
func (w *Writer) GetDroppedCount() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.droppedCount
}

// WaitUntilDrained returns when the queue is empty, or after timeout.
func (w *Writer) WaitUntilDrained(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(timeout):
	}
}
