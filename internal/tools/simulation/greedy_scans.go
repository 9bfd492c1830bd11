package simulation

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
)

// GreedyScans are readers that scan all keys at the latest cut again and again, and ask for each
// page as soon as they have the previous one. They are not recorded in the History.
type GreedyScans struct {
	// ScannedBytes counts the keys and values of all pages.
	ScannedBytes int64
	// CompletedCount scans have reached the last key, and FailedCount have ended with an error.
	CompletedCount, FailedCount int

	isStopped bool
}

// StartGreedyScans starts one reader on each of gateways, which may name a node several times.
func StartGreedyScans(gateways ...*Node) *GreedyScans {
	scans := &GreedyScans{}
	for _, target := range gateways {
		scans.repeatScan(target)
	}
	return scans
}

// Stop lets each reader finish its scan, and start no other.
func (s *GreedyScans) Stop() { s.isStopped = true }

func (s *GreedyScans) repeatScan(target *Node) {
	if s.isStopped {
		return
	}
	const pageTimeout = 10 * time.Second
	request := &cutlinev1.ScanRequest{Range: &cutlinev1.KeyRange{}, TimeoutMs: uint32(pageTimeout.Milliseconds())}
	countBytes := func(page *replica.Page) {
		for _, row := range page.Rows {
			s.ScannedBytes += int64(len(row.Key) + len(row.Value))
		}
		page.ReleaseRows()
	}
	reader := pageReader{target: target, timeout: pageTimeout + attemptTimeout, handlePage: countBytes}
	reader.readPages(request, func(err error) {
		var delay time.Duration
		if err == nil {
			s.CompletedCount++
		} else {
			s.FailedCount++
			delay = pollInterval
		}
		target.cluster.Scheduler.Schedule(delay, func() { s.repeatScan(target) })
	})
}
