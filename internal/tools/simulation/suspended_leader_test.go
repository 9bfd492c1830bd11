package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/tools/checker"
)

// surveyDuringPause pauses the leader and one follower of the cell of s for about 1.5 s. It returns a survey from the end of
// that pause, and the first write after it. If isSuspended is set, the monotonic clocks of both nodes omit the pause.
func (s *scenario) surveyDuringPause(isSuspended bool) (gateway.TimeBounds, *checker.Operation) {
	s.measureAllClocks()
	leader, followers := s.getRoles(s.cell.ID)
	observer, pausedNodes, pausedAt := s.selectRemoteObserver(), []*Node{leader, followers[0]}, s.Scheduler.GetTime()
	for _, paused := range pausedNodes {
		paused.Machine.GetProcess().Pause()
	}
	s.Scheduler.RunFor(1200 * time.Millisecond)
	bounds := s.surveyTimeBounds(observer)
	s.require(!bounds.IsPartial && bounds.GetWidth() <= maxEtcdCommitWait, "the bounds %+v permit no etcd call", bounds)
	for _, paused := range pausedNodes {
		process := paused.Machine.GetProcess()
		if isSuspended {
			process.StepElapsed(pausedAt - s.Scheduler.GetTime())
		}
		process.Resume()
	}
	return bounds, s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), leader)
}

// This is the control of TestKnownBugSurveyOmitsSuspendOfMajority.
func TestSurveyCoversPauseOfMajority(t *testing.T) {
	runScenario(t, newClockOptions(3), func(s *scenario) {
		bounds, write := s.surveyDuringPause(false)
		s.require(bounds.Earliest <= write.Revision, "the bounds %+v precede a write at %d", bounds, write.Revision)
	})
}

// The survey extrapolates the clocks of the suspended nodes. Their leader keeps its term, and writes before its clock is adjusted.
// An etcd header can be as high as Earliest-1.
func TestKnownBugSurveyOmitsSuspendOfMajority(t *testing.T) {
	runScenario(t, newClockOptions(3), func(s *scenario) {
		bounds, write := s.surveyDuringPause(true)
		s.require(write.Revision < bounds.Earliest, "the bounds %+v cover the later write at %d, so the bug is fixed", bounds, write.Revision)
	})
}
