package replica

import (
	"time"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

const (
	// maintenanceInterval is the mean time between checks for maintenance work.
	maintenanceInterval = time.Second
	// planningDelay is added to it for each pair of a file and a span of retention, which
	// keeps the checks of a cell with a long history below 1% of a core.
	planningDelay = 10 * time.Microsecond
	// verifyBytesPerSecond paces the verification of the old files of one cell.
	verifyBytesPerSecond = 1 << 20
	// verifyPassInterval separates two passes over the files of a cell.
	verifyPassInterval = 24 * time.Hour
	// maxIOErrorCount consecutive runs of maintenance that fail with EIO start a repair.
	maxIOErrorCount = 5
)

type maintenanceSchedule struct {
	dueAt, verifyAt time.Duration
	isRunning       bool
	// ioErrorCount counts the consecutive runs that have failed with EIO.
	ioErrorCount int
	// gapTask, if set, precedes the next run (history_gap.go).
	gapTask func()
}

// GetRetention returns the last argument of SetRetention, or one that retains everything.
func (m *Manager) GetRetention() *cut.Retention { return m.retention.Load() }

// startMaintenance merges, collects and verifies history files on a worker, if that is due.
func (r *replica) startMaintenance(now time.Duration) {
	if r.maintenance.isRunning || now < r.maintenance.dueAt && r.maintenance.gapTask == nil {
		return
	}
	r.scheduleMaintenance(now)
	r.maintenance.isRunning = true
	r.history.SetLiveBytes(r.cell.GetTableBytes())
	isVerifyDue := now >= r.maintenance.verifyAt
	gapTask := r.maintenance.gapTask
	r.maintenance.gapTask = nil
	r.config.MergeWorkers.Post(func() {
		if gapTask != nil {
			gapTask()
		}
		retention := r.manager.GetRetention()
		var verifiedBytes int64
		err := r.history.Maintain(retention)
		if err == nil && isVerifyDue {
			verifiedBytes, err = r.history.VerifyNextFile()
		}
		if err != nil && !r.isClosed.Load() {
			r.config.Logger.Warn("history maintenance failed", "cell", r.id, "error", err)
			r.reportIfCorrupt(err)
		}
		fileCount, _ := r.history.GetFileUsage()
		delay := time.Duration(fileCount*len(retention.ListSpans(r.history.GetStoredRange()))) * planningDelay
		r.loop.executor.Post(func() {
			r.maintenance.isRunning = false
			r.recordMaintenanceResult(err)
			r.maintenance.dueAt += delay
			if isVerifyDue && err == nil && verifiedBytes == 0 {
				r.maintenance.verifyAt = now + verifyPassInterval
			}
			r.maintenance.verifyAt = max(r.maintenance.verifyAt, now+time.Duration(verifiedBytes)*(time.Second/verifyBytesPerSecond))
		})
	})
}

func (r *replica) recordMaintenanceResult(err error) {
	r.maintenance.ioErrorCount++
	if !filesystem.IsUnreadable(err) {
		r.maintenance.ioErrorCount = 0
	}
	// The group of a closed replica may have another Machine.
	if !r.isClosed.Load() {
		r.group.SetUnreadable(r.maintenance.ioErrorCount >= maxIOErrorCount)
	}
}

// MeasurePins passes the size of the files that each pin keeps on this node to done, on a worker.
func (m *Manager) MeasurePins(done func(bytesByName map[string]int64)) {
	m.config.ReadWorkers.Post(func() {
		sizes, retention := map[string]int64{}, m.GetRetention()
		for _, hosted := range m.registry.Load().sorted {
			hosted.history.AddPinnedBytes(retention, sizes)
		}
		done(sizes)
	})
}

// GetHistoryUsage returns the number and the size of the history files of all replicas. A
// file that both halves of a split share counts twice.
func (m *Manager) GetHistoryUsage() (fileCount int, size int64) {
	for _, hosted := range m.registry.Load().sorted {
		hostedCount, hostedSize := hosted.history.GetFileUsage()
		fileCount, size = fileCount+hostedCount, size+hostedSize
	}
	return fileCount, size
}
