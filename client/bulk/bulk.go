// Package bulk moves many rows into and out of a cluster: backup, restore, import, and
// the division of a scan among workers.
//
// The memory of each operation is independent of the number of rows. An operation may
// run for any time, and fails once it has made no progress for the timeout of its client.
//
// Restore and Import check their whole input before the first write. In a live cluster they are not
// atomic: rows become visible in batches. A failure after the first write wraps
// client.ErrOutcomeUnknown, and repeating the operation completes it. A repeated Restore
// without a prefix needs RestoreOptions.Resume.
package bulk

import (
	"sync"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const (
	// workerCount is the number of files or chunks that are processed at once.
	workerCount = 8
	// checkWorkerCount is that number for the check of an import, during which the cluster is idle.
	checkWorkerCount = 16
	progressInterval = 2 * time.Second
)

// Phase is a step of an operation.
type Phase string

// The phases of Backup, Restore and Import.
const (
	PhaseReading  Phase = "reading"
	PhaseChecking Phase = "checking"
	PhaseWriting  Phase = "writing"
	// PhaseOpening follows the last row of a restored cluster, and counts no rows.
	PhaseOpening Phase = "opening"
)

// Progress is the state of a running operation.
type Progress struct {
	Phase Phase
	// RowCount counts the rows that Phase has finished, of TotalRowCount if that is not 0.
	RowCount, TotalRowCount int64
}

// ProgressFunc is called every 2 s, and never concurrently. It may be nil.
type ProgressFunc func(Progress)

// startPhase reports rowCount until stopPhase returns.
func (report ProgressFunc) startPhase(phase Phase, totalRowCount int64) (rowCount *atomic.Int64, stopPhase func()) {
	rowCount = new(atomic.Int64)
	if report == nil {
		return rowCount, func() {}
	}
	stopped := make(chan struct{})
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for ticks := time.Tick(progressInterval); ; {
			select {
			case <-ticks:
				report(Progress{Phase: phase, RowCount: rowCount.Load(), TotalRowCount: totalRowCount})
			case <-stopped:
				return
			}
		}
	})
	return rowCount, func() {
		close(stopped)
		reporter.Wait()
	}
}

func newError(code cutlinev1.ErrorCode, format string, arguments ...any) error {
	return client.ConvertError(cutlinev1.Errorf(code, format, arguments...))
}

func newInvalidError(format string, arguments ...any) error {
	return newError(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}
