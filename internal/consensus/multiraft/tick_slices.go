package multiraft

import (
	"time"

	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// A divided tick has up to maxTickSliceCount slices, which start tickSliceInterval apart.
	maxTickSliceCount  = 20
	tickSliceInterval  = 2 * time.Millisecond
	minTickSliceGroups = 8
	// tickPrefetchDistance is a number of groups.
	tickPrefetchDistance = 16
	// A tick is divided only if the node has written minDividedTickLogBytes to its WAL since the previous one. Other
	// nodes keep a single wake-up for each tick.
	minDividedTickLogBytes = 256 << 10
)

// tickSlices runs the tick of each group exactly once before the next call of startTick. The ticks of 200 busy groups
// and their heartbeats take milliseconds, on all nodes at the same instant, and every write would wait for them
// (journal/tail-causes.md).
type tickSlices struct {
	getNow    func() time.Duration
	tickGroup func(group *Group, now time.Duration)
	// timer runs runDueSlices.
	timer executor.Timer

	// remaining holds the groups that still await this tick. The first sliceLength of them are due at dueAt.
	remaining   []*Group
	sliceLength int
	dueAt       time.Duration
}

// startTick requires that finishTick has ended the previous tick. The elements of groups must not change.
func (s *tickSlices) startTick(groups []*Group, isDivided bool) {
	s.remaining = groups
	s.sliceLength = len(groups)
	if isDivided {
		s.sliceLength = max(minTickSliceGroups, (len(groups)+maxTickSliceCount-1)/maxTickSliceCount)
	}
	s.dueAt = s.getNow()
	s.runDueSlices()
}

func (s *tickSlices) runDueSlices() {
	now := s.getNow()
	for ; len(s.remaining) > 0 && s.dueAt <= now; s.dueAt += tickSliceInterval {
		s.tickGroups(min(s.sliceLength, len(s.remaining)), now)
	}
	if len(s.remaining) > 0 {
		s.timer.Reset(s.dueAt - now)
	}
}

// finishTick runs the remaining slices at once.
func (s *tickSlices) finishTick() {
	s.timer.Stop()
	s.tickGroups(len(s.remaining), s.getNow())
}

func (s *tickSlices) tickGroups(groupCount int, now time.Duration) {
	groups := s.remaining[:groupCount]
	s.remaining = s.remaining[groupCount:]
	for index, group := range groups {
		if index+tickPrefetchDistance < len(groups) {
			cpucache.PrefetchPrefix(groups[index+tickPrefetchDistance], cpucache.LineBytes)
		}
		s.tickGroup(group, now)
	}
}
