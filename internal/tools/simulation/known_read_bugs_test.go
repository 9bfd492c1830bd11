package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// Neither clock of the mirror shows the freeze. The read bypasses the history, whose check would reject it.
func TestKnownBugBoundedReadExceedsBoundAfterFreezeOfBothClocks(t *testing.T) {
	runSeeds(t, boundedOptions, func(s *scenario) {
		const bound, freezeDuration = 3 * time.Second, 20 * time.Second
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
		s.require(checker.ByteString(result.GetRow().GetValue()) == earlier.Value, "the read has returned {%v}, so the bug is fixed", result)
	})
}
