package multiraft

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/consensus/transfer"
	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// sourceRateWindow is the interval over which the rate of a repair is measured.
	sourceRateWindow = 10 * time.Second
	// A source is slow if one window receives less than minWindowBytes, which is 512 KiB/s.
	minWindowBytes = 5 << 20
	// A change of source discards the copied bytes, so it requires minRemainingRatio times as many remaining bytes.
	// That bounds its cost if the receiver is the bottleneck.
	minRemainingRatio = 4
)

// sourceRates moves a repair from a slow source to another voter. It tries each voter once, and returns to one only
// if that was over 1.5 times as fast, so the changes end.
type sourceRates struct {
	// windowBytes holds the bytes of the last window of each source that was tried.
	windowBytes map[directory.NodeID]int64
	// windowStartedAt is the start of the window of the running copy, which had then received windowOffset bytes.
	windowStartedAt time.Duration
	windowOffset    int64
	// isCancelled belongs to the running copy.
	isCancelled *atomic.Bool
	// preferred is the source of all attempts until preferredUntil, which is 0 before the first of them.
	// A voter refuses attempts until it has written a recent checkpoint.
	preferred      directory.NodeID
	preferredUntil time.Duration
}

func (s *sourceRates) handleCopyStart(source directory.NodeID, isCancelled *atomic.Bool, now time.Duration) {
	s.windowStartedAt, s.windowOffset, s.isCancelled = now, 0, isCancelled
	if source == s.preferred && s.preferredUntil == 0 {
		s.preferredUntil = now + sourceRateWindow
	}
}

// getPreferredSource returns 0 if there is none.
func (s *sourceRates) getPreferredSource(now time.Duration) directory.NodeID {
	if s.preferredUntil != 0 && now >= s.preferredUntil {
		return 0
	}
	return s.preferred
}

// cancelSlowCopy runs on each tick of a running copy, which has class.
func (r *recovery) cancelSlowCopy(class transfer.Class, now time.Duration) {
	s := &r.sourceRates
	counts := r.runningCopy.GetByteCounts()
	// The rate of the other classes depends on throttles. Before its first manifest, a resumed copy reads its own files.
	isMeasured := class == transfer.ClassRepair && counts.Remaining > 0
	if isMeasured && now < s.windowStartedAt+sourceRateWindow || s.isCancelled.Load() {
		return
	}
	windowBytes := counts.Received - s.windowOffset
	s.windowStartedAt, s.windowOffset = now, counts.Received
	if !isMeasured || windowBytes >= minWindowBytes || counts.Remaining <= minRemainingRatio*counts.Copied {
		return
	}
	if s.windowBytes == nil {
		s.windowBytes = make(map[directory.NodeID]int64)
	}
	s.windowBytes[r.copySource] = windowBytes
	// A new replica has no applied membership.
	sources := r.listSources(r.group.changes.getNewestMembership().ListVoters())
	index := slices.IndexFunc(sources, func(source directory.NodeID) bool {
		otherBytes, wasTried := s.windowBytes[source]
		return !wasTried || 2*otherBytes > 3*windowBytes
	})
	if index < 0 {
		return
	}
	s.preferred, s.preferredUntil = sources[index], 0
	// A voter whose attempts all fail counts as tried.
	s.windowBytes[s.preferred] = 0
	s.isCancelled.Store(true)
	r.group.logger.Warn("the source of a copy is slow; trying another voter", "source", r.copySource,
		"bytes_per_second", windowBytes/int64(sourceRateWindow/time.Second), "next_source", s.preferred)
}
