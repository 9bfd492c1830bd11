package flow

import (
	"sync/atomic"
	"time"
)

const (
	// An overload of a region shows in its medians once the earlier measurements have expired.
	maxOnsetDuration = MaxReportAge
	// An overload ends once no write has found the node saturated for saturationHoldTime.
	saturationHoldTime = maxQueueDelay
	// Calls of RecordSaturation within saturationResolution of a recorded one write no shared memory.
	saturationResolution = saturationHoldTime / 10
)

// OverloadOnset tracks the start of an overload of one node. Until the measurements of its peers arrive, the node
// cannot distinguish an overload of the whole region from its own slow links. The zero value is ready for use. It is
// safe for concurrent use.
type OverloadOnset struct {
	// startedAt and endsAt are the elapsed times of the last overload.
	startedAt, endsAt atomic.Int64
}

// RecordSaturation reports that a write has arrived at now, while Admission.IsSaturated was true. That precedes
// the first refusal, as the first backlogs of the links do.
func (o *OverloadOnset) RecordSaturation(now time.Duration) {
	endsAt := time.Duration(o.endsAt.Load())
	if now >= endsAt {
		o.startedAt.Store(int64(now))
	}
	if now+saturationHoldTime >= endsAt+saturationResolution {
		o.endsAt.Store(int64(now + saturationHoldTime))
	}
}

// IsActive reports whether the node is overloaded at now, and has been for less than maxOnsetDuration.
func (o *OverloadOnset) IsActive(now time.Duration) bool {
	return int64(now) < min(o.endsAt.Load(), o.startedAt.Load()+int64(maxOnsetDuration))
}
