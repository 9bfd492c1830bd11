package root

import (
	"sync/atomic"

	"github.com/muralto/cutline/internal/model/cut"
)

// Totals counts the work of a Service since its start.
type Totals struct {
	// SummaryCount and SummaryBytes cover the received region summaries.
	SummaryCount, SummaryBytes uint64
	// LogBytes is the size of all applied entries, which sealed CutCount cuts.
	CutCount, LogBytes uint64
	// CallCount covers the received calls.
	CallCount uint64
}

type counters struct {
	summaryCount, summaryBytes, cutCount, logBytes, callCount atomic.Uint64
}

// GetTotals returns the current totals.
func (s *Service) GetTotals() Totals {
	return Totals{
		SummaryCount: s.summaryCount.Load(), SummaryBytes: s.summaryBytes.Load(),
		CutCount: s.cutCount.Load(), LogBytes: s.logBytes.Load(), CallCount: s.callCount.Load(),
	}
}

// GetLatestCut returns the latest cut that the local root replica has applied, or nil.
func (s *Service) GetLatestCut() *cut.Cut {
	if running := s.machine.Load(); running != nil {
		if latest := running.latest.Load(); latest != nil && latest.Number > 0 {
			return latest
		}
	}
	return nil
}
