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
	// A change of source discards the copied bytes, so without a probe it requires minRemainingRatio times as many
	// remaining bytes. That bounds its cost if the receiver is the bottleneck.
	minRemainingRatio = 4
	// After a probe, a change requires that the rest of the running copy takes minSpeedup times as long as a whole new one.
	minSpeedup = 2
)

// sourceRates moves a repair from a slow source to another voter. In the first fifth of a copy, it tries each voter once,
// and returns to one only if that was over 1.5 times as fast. Any other change follows a probe, and needs twice
// as many slow windows as the previous such change. The changes therefore end.
type sourceRates struct {
	// windowBytes holds the bytes of the last window of each source that was tried.
	windowBytes map[directory.NodeID]int64
	// windowStartedAt is the start of the window of the running copy, which then had windowStartCounts.
	windowStartedAt   time.Duration
	windowStartCounts transfer.ByteCounts
	// slowWindowCount counts the consecutive slow windows of the running copy.
	slowWindowCount int
	// probes holds the last probe of each other voter during those windows.
	probes map[directory.NodeID]*transfer.Probe
	// probedChangeCount counts the changes of source that followed a probe.
	probedChangeCount int
	// minimum and isCancelled belong to the running copy.
	minimum     transfer.Minimum
	isCancelled *atomic.Bool
	// preferred is the source of all attempts until preferredUntil, which is 0 before the first of them.
	// A voter refuses attempts until it has written a recent checkpoint.
	preferred      directory.NodeID
	preferredUntil time.Duration
}

func (s *sourceRates) handleCopyStart(request *transfer.Request, isCancelled *atomic.Bool, now time.Duration) {
	s.windowStartedAt, s.windowStartCounts, s.slowWindowCount, s.probes = now, transfer.ByteCounts{}, 0, nil
	s.minimum, s.isCancelled = request.Minimum, isCancelled
	if request.Source == s.preferred && s.preferredUntil == 0 {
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
	windowBytes := counts.Received - s.windowStartCounts.Received
	localDuration := max(0, now-s.windowStartedAt-(counts.ResponseDuration-s.windowStartCounts.ResponseDuration))
	s.windowStartedAt, s.windowStartCounts = now, counts
	if !isMeasured || windowBytes >= minWindowBytes {
		s.slowWindowCount, s.probes = 0, nil
		return
	}
	if s.windowBytes == nil {
		s.windowBytes = make(map[directory.NodeID]int64)
	}
	s.windowBytes[r.copySource] = windowBytes
	// A new replica has no applied membership.
	sources := r.listSources(r.group.changes.getNewestMembership().ListVoters())
	s.slowWindowCount++
	index := slices.IndexFunc(sources, func(source directory.NodeID) bool {
		otherBytes, wasTried := s.windowBytes[source]
		return !wasTried || 2*otherBytes > 3*windowBytes
	})
	if index < 0 || counts.Remaining <= minRemainingRatio*counts.Copied {
		index = slices.IndexFunc(sources, func(source directory.NodeID) bool {
			probe := s.probes[source]
			return probe != nil && s.isRestartFaster(probe.GetBytesPerSecond(), windowBytes, localDuration)
		})
		if index < 0 {
			r.probeSources(sources)
			return
		}
		s.probedChangeCount++
	}
	s.preferred, s.preferredUntil = sources[index], 0
	// A voter whose attempts all fail counts as tried.
	s.windowBytes[s.preferred] = 0
	s.isCancelled.Store(true)
	r.group.logger.Warn("the source of a copy is slow; trying another voter", "source", r.copySource,
		"bytes_per_second", windowBytes/int64(sourceRateWindow/time.Second), "next_source", s.preferred)
}

// isRestartFaster reports whether to replace the running copy with one from a source of bytesPerSecond. The last window
// has received windowBytes, and spent localDuration on this node, which no other source would shorten.
func (s *sourceRates) isRestartFaster(bytesPerSecond, windowBytes int64, localDuration time.Duration) bool {
	if bytesPerSecond == 0 || windowBytes == 0 {
		return false
	}
	counts, windowSeconds := s.windowStartCounts, sourceRateWindow.Seconds()
	restartSeconds := float64(counts.Copied+counts.Remaining) * (1/float64(bytesPerSecond) + localDuration.Seconds()/float64(windowBytes))
	remainingSeconds := float64(counts.Remaining) / float64(windowBytes) * windowSeconds
	// The source may become fast again, so a restart must cost no more than its slow windows already have.
	return minSpeedup*restartSeconds < remainingSeconds && restartSeconds <= float64(s.slowWindowCount>>s.probedChangeCount)*windowSeconds
}

// probeSources measures the other sources at doubling intervals, because a probe may share a link with the running copy.
func (r *recovery) probeSources(sources []directory.NodeID) {
	s := &r.sourceRates
	if isPowerOfTwo := s.slowWindowCount&(s.slowWindowCount-1) == 0; !isPowerOfTwo {
		return
	}
	s.probes = make(map[directory.NodeID]*transfer.Probe)
	for _, source := range sources {
		if source != r.copySource && s.probes[source] == nil {
			s.probes[source] = r.group.host.transfers.StartProbe(source, r.group.id, s.minimum)
		}
	}
}
