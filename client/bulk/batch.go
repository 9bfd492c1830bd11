package bulk

import (
	"bytes"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// targetBatchBytes bounds the time for which one batch occupies the event loop of a cell.
	targetBatchBytes = 128 << 10
	// The last batch of a cell grows to maxLastBatchBytes instead of leaving a small one. A node takes
	// buffers of up to 32 KiB as a sign of ordinary requests, and enlarges its heap for them.
	maxLastBatchBytes = targetBatchBytes * 3 / 2
)

// batch is a part of a sorted run that is sent as one command.
type batch struct {
	encoded           []byte
	firstKey, lastKey []byte
	rowCount          int64
	// ended is closed once the batch is no longer pending.
	ended chan struct{}
}

func (b *batch) overlapsBatch(other *batch) bool {
	return bytes.Compare(b.firstKey, other.lastKey) <= 0 && bytes.Compare(other.firstKey, b.lastKey) <= 0
}

// sharesKey reports whether a key has a row in both b and other.
func (b *batch) sharesKey(other *batch) bool {
	left, right := cutlinev1.NewRowReader(b.encoded), cutlinev1.NewRowReader(other.encoded)
	for hasRows := left.ReadRow() && right.ReadRow(); hasRows; {
		switch order := bytes.Compare(left.Row.Key, right.Row.Key); {
		case order < 0:
			hasRows = left.ReadRow()
		case order > 0:
			hasRows = right.ReadRow()
		default:
			return true
		}
	}
	return false
}

// cutBatch returns the next batch of run, which has at least one row. Its other rows are below cellEnd,
// unless that is empty.
func cutBatch(run []byte, cellEnd string, maxRowCount int64) *batch {
	rows := cutlinev1.NewRowReader(run)
	rows.ReadRow()
	// current has all rows so far, and regular those within targetBatchBytes.
	current := batch{firstKey: rows.Row.Key, ended: make(chan struct{})}
	var regular batch
	for {
		current.encoded = run[:len(run)-len(rows.GetRemainder())]
		current.lastKey = rows.Row.Key
		current.rowCount++
		if current.rowCount == 1 || len(current.encoded) <= targetBatchBytes {
			regular = current
		}
		if current.rowCount == maxRowCount || !rows.ReadRow() || cellEnd != "" && string(rows.Row.Key) >= cellEnd {
			return new(current)
		}
		if len(run)-len(rows.GetRemainder()) > maxLastBatchBytes {
			return new(regular)
		}
	}
}
