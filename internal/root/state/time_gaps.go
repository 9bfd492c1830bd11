package state

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/platform/codec"
)

// maxTimeGapCount bounds State.TimeGaps.
const maxTimeGapCount = 64

// TimeGap is an interval of cluster time that no root leader has measured on its monotonic clock.
// It is a downtime or a step of the clocks. The root cannot tell which, so nothing ages in it.
type TimeGap struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// EncodeTimeGapEntry returns an entry that advances the time to now, of which the part after
// measuredTime is a TimeGap. It does not wait for directory.FeatureLevelTimeGaps, because the stop for an upgrade is
// a gap before that level is enabled. Every release that can be a peer of this one applies it.
func EncodeTimeGapEntry(now, measuredTime int64) []byte {
	return codec.AppendInt(appendEntryHeader(nil, entryTimeGap, now), measuredTime)
}

// EncodeProbeEntry returns an entry that changes only State.Index: an empty gap without a time.
func EncodeProbeEntry() []byte { return EncodeTimeGapEntry(0, 0) }

// addTimeGap must run before Time advances to the end of gap, which would remove the pins that
// expire within it.
func (s *State) addTimeGap(gap TimeGap) {
	// Time that earlier entries have reached is already accounted for.
	gap.Start = max(gap.Start, s.Time)
	if gap.Start >= gap.End {
		return
	}
	pins := slices.Clone(s.Pins)
	for index := range pins {
		if pin := &pins[index]; pin.ExpiresAt != 0 && pin.ExpiresAt+pin.ExpiryDelay > gap.Start {
			pin.ExpiryDelay += max(0, gap.End-max(gap.Start, pin.getTTLStart()))
		}
	}
	s.setPins(pins)
	gaps := slices.DeleteFunc(slices.Clone(s.TimeGaps), func(old TimeGap) bool { return old.End <= s.Floor.SealedAt })
	gaps = append(gaps, gap)
	if len(gaps) > maxTimeGapCount {
		gaps = mergeNearestGaps(gaps)
	}
	s.TimeGaps = gaps
}

// sumGapsAfter returns the length of the parts of all gaps that follow start.
func (s *State) sumGapsAfter(start int64) (length int64) {
	for _, gap := range s.TimeGaps {
		length += max(0, gap.End-max(gap.Start, start))
	}
	return length
}

// getTTLStart returns a time before which the TTL of p does not run.
func (p *Pin) getTTLStart() int64 {
	if p.RenewalTTL != 0 {
		return 0
	}
	return p.AsOf
}

// mergeNearestGaps joins the two gaps with the least time between them, which lengthens retention.
func mergeNearestGaps(gaps []TimeGap) []TimeGap {
	nearest := 1
	for index := 2; index < len(gaps); index++ {
		if gaps[index].Start-gaps[index-1].End < gaps[nearest].Start-gaps[nearest-1].End {
			nearest = index
		}
	}
	gaps[nearest-1].End = gaps[nearest].End
	return slices.Delete(gaps, nearest, nearest+1)
}

// getExpiryTime returns the latest time from which window has been measured until now.
func (s *State) getExpiryTime(now int64, window time.Duration) int64 {
	expiryTime := now - window.Microseconds()
	for _, gap := range slices.Backward(s.TimeGaps) {
		if gap.End <= expiryTime {
			break
		}
		expiryTime -= gap.End - gap.Start
	}
	return expiryTime
}
