package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// readAfterFreeze freezes a mirror with both its clocks, and reports whether it then exceeds the bound of a read. The mirror
// reaches no voter. The read bypasses the history, whose check would reject it.
func (s *scenario) readAfterFreeze(reachesRegion bool) (isStale bool) {
	const bound, freezeDuration, surveyDuration = 3 * time.Second, 20 * time.Second, time.Second
	s.MirrorPrefix("r02", "r01")
	s.StopLoad()
	key, mirror := formatKey(s.cell, "policy"), s.findMirror(s.cell.ID)
	earlier := s.waitForPut(failoverTimeout, key, s.ListRegionNodes(2)...)
	s.Scheduler.RunFor(5 * time.Second)
	process, frozenAt := mirror.GetProcess(), s.Scheduler.GetTime()
	process.Pause()
	s.partitionNodes(mirror)
	s.waitForPut(failoverTimeout, key, s.ListRegionNodes(2)...)
	s.Scheduler.RunFor(freezeDuration)
	offset := frozenAt - s.Scheduler.GetTime()
	process.StepElapsed(offset)
	mirror.Machine.StepClock(offset)
	process.Resume()
	if reachesRegion {
		s.Network.Heal()
		s.partitionNodes(s.ListRegionNodes(1)...)
		s.Scheduler.RunFor(surveyDuration)
	}
	result := Await(s.Cluster, func(done func(*cutlinev1.Result)) {
		Request(mirror, RecoveryTimeout, func(running *node.Node, respond func(*cutlinev1.Result, error)) {
			read := newBoundedGet(key, bound, 0)
			read.TimeoutMs = 1000
			running.Gateway.Execute([]*cutlinev1.Operation{read}, func(borrowed *cutlinev1.Result) { respond(borrowed.CloneVT(), nil) })
		}, func(result *cutlinev1.Result, err error) {
			s.requireSuccess(err)
			done(result)
		})
	})
	return checker.ByteString(result.GetRow().GetValue()) == earlier.Value
}

func TestFrozenMirrorKeepsBoundOnceItHasTimeOfItsRegion(t *testing.T) {
	runSeeds(t, boundedOptions, func(s *scenario) { s.require(!s.readAfterFreeze(true), "the read has exceeded its bound") })
}

// Only a client can notice this freeze, as in client.TestBoundedReadIsRepeatedAfterFreezeOfNode.
func TestKnownBugBoundedReadExceedsBoundAfterFreezeOfBothClocks(t *testing.T) {
	runSeeds(t, boundedOptions, func(s *scenario) {
		s.require(s.readAfterFreeze(false), "the read has kept its bound, so the bug is fixed")
	})
}
