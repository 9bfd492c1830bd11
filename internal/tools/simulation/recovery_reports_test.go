package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// requireReportedLoss requires that response has an interval with write.
func (s *scenario) requireReportedLoss(response *cutlinev1.RecoverResponse, write *checker.Operation) {
	hasWrite := func(lost *cutlinev1.RecoveryInterval) bool {
		return lost.LostAfter < write.Revision && write.Revision <= lost.LostThrough
	}
	s.require(slices.ContainsFunc(response.Groups, func(group *cutlinev1.GroupRecovery) bool {
		last := &cutlinev1.RecoveryInterval{LostAfter: group.LostAfter, LostThrough: group.LostThrough}
		return keyspace.Range{Start: group.Start, End: group.End}.Contains([]byte(write.Key)) &&
			(hasWrite(last) || slices.ContainsFunc(group.EarlierIntervals, hasWrite))
	}), "the lost put of %q at %d is in no interval of {%v}", write.Key, write.Revision, response)
}

// loseWrite puts key, which is in r02, and recovers its cell from a voter without that put.
func (s *scenario) loseWrite(key string) *checker.Operation {
	nodes := s.ListRegionNodes(2)
	startSurvivor := cutPower(nodes[:1])
	write := s.waitForPut(failoverTimeout, key, nodes[1:]...)
	cutPower(nodes[1:])
	startSurvivor()
	s.requireReportedLoss(s.RecoverGroups(newPrefixRecovery("r02"), s.Nodes[0]), write)
	s.Heal()
	s.waitForHealth()
	return write
}

func startOnCopy(copied *Node) {
	disk := copied.Machine.GetDisk()
	disk.RestoreFiles(disk.TakeSnapshot())
	copied.Start()
}

func getLightRecoveryOptions() scenarioOptions {
	options := recoveryOptions
	options.seedCount, options.meanDelay = 1, 300*time.Millisecond
	return options
}

func TestLostWriteIsNeitherConfirmedNorPinned(t *testing.T) {
	runScenario(t, getLightRecoveryOptions(), func(s *scenario) {
		kept := s.waitForPut(failoverTimeout, formatKey(s.cell, "kept"), s.Nodes...)
		s.Scheduler.RunFor(3 * time.Second)
		lost := s.loseWrite(formatKey(s.cell, "lost"))
		s.splitAt(string(lost.Key), s.ListRegionNodes(2)...)
		s.Scheduler.RunFor(2 * time.Second)
		reference := &cutlinev1.WriteReference{Key: []byte(lost.Key), Revision: lost.Revision}
		request := &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Containing{Containing: reference}}
		_, waitErr := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*cutlinev1.Cut, error)) {
			running.Root.GetCut(request, attemptTimeout, respond)
		})
		for _, err := range []error{waitErr, s.createPin("lost", Target{AsOf: lost.Revision}, s.Nodes[0])} {
			isExpired := checker.ClassifyError(err) == checker.OutcomeExpired
			s.require(isExpired && strings.Contains(err.Error(), "lost interval"), "the lost revision has error %v", err)
		}
		s.waitForContainingCut(kept, s.Nodes[0])
		s.requireSuccess(s.createPin("kept", Target{AsOf: kept.Revision}, s.Nodes[0]))
	})
}

func TestRepeatedRecoveryListsEveryIntervalAfterSplit(t *testing.T) {
	runScenario(t, getLightRecoveryOptions(), func(s *scenario) {
		prefix := formatKey(s.cell, "child/")
		writes := []*checker.Operation{s.loseWrite(prefix + "first"), s.loseWrite(prefix + "second")}
		s.splitAt(prefix, s.ListRegionNodes(2)...)
		s.Scheduler.RunFor(2 * time.Second)
		response, err := s.requestRecovery(newPrefixRecovery(prefix), s.Nodes[0])
		s.requireSuccess(err)
		for _, write := range writes {
			s.requireReportedLoss(response, write)
		}
	})
}

func TestRecoveryOfChildKeepsItsKeysAndReportsParent(t *testing.T) {
	for name, start := range map[string]func(*Node){"original": (*Node).Start, "copy": startOnCopy} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, getLightRecoveryOptions(), func(s *scenario) {
				nodes, prefix := s.ListRegionNodes(2), formatKey(s.cell, "child/")
				kept := s.waitForPut(failoverTimeout, prefix+"kept", nodes...)
				s.Scheduler.RunFor(time.Second)
				nodes[0].Kill()
				lost := s.waitForPut(failoverTimeout, formatKey(s.cell, "a"), nodes[1:]...)
				s.splitAt(prefix, nodes[1:]...)
				s.Scheduler.RunFor(2 * time.Second)
				replaceDisks(nodes[1:]...)
				start(nodes[0])
				s.Scheduler.RunFor(3 * time.Second)
				request := newPrefixRecovery(prefix)
				request.AllowEmpty = true
				s.requireReportedLoss(s.RecoverGroups(request, s.Nodes[0]), lost)
				s.RecoverGroups(newPrefixRecovery("r02"), s.Nodes[0])
				s.waitForHealth()
				s.requireValue(kept, nodes...)
			})
		})
	}
}

func TestCopyWithUnsavedChildBecomesItsSource(t *testing.T) {
	runScenario(t, getLightRecoveryOptions(), func(s *scenario) {
		nodes, prefix := s.ListRegionNodes(2), formatKey(s.cell, "child/")
		kept := s.waitForPut(failoverTimeout, prefix+"kept", nodes...)
		s.Scheduler.RunFor(time.Second)
		nodes[0].InjectDiskFault(environment.Fault{Operations: environment.OperationMetadata, PathSubstring: "/groups/"})
		s.splitAt(prefix, nodes...)
		s.Scheduler.RunFor(2 * time.Second)
		nodes[0].Kill()
		replaceDisks(nodes[1:]...)
		nodes[0].Machine.GetDisk().ClearFaults()
		startOnCopy(nodes[0])
		s.Scheduler.RunFor(3 * time.Second)
		request := newPrefixRecovery(prefix)
		request.AllowEmpty = true
		response := s.RecoverGroups(request, s.Nodes[0])
		s.require(findRecovery(response, s.cell.ID) != nil, "the result {%v} omits cell %d, which has the keys of the child", response, s.cell.ID)
		s.RecoverGroups(newPrefixRecovery("r02"), s.Nodes[0])
		s.waitForHealth()
		s.requireValue(kept, nodes...)
	})
}

func TestStatusNamesSingleVotersAfterRecovery(t *testing.T) {
	options := getLightRecoveryOptions()
	options.RegionCount = 1
	runScenario(t, options, func(s *scenario) {
		cutPower(s.Nodes[1:])
		s.RecoverGroups(newRootRecovery(), s.Nodes[0])
		s.RecoverGroups(newPrefixRecovery(""), s.Nodes[0])
		status, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*cutlinev1.Status, error)) {
			running.Gateway.GetStatus(attemptTimeout, respond)
		})
		s.requireSuccess(err)
		text := strings.Join(status.Warnings, "\n")
		s.require(!strings.Contains(text, "quorum") && strings.Count(text, "one voter") == 2, "the warnings are:\n%s", text)
	})
}

// The root records all cells of a command or none, so the command that comes second records none.
func TestConcurrentRecoveriesReportOnlyRecordedCells(t *testing.T) {
	runSeeds(t, getLightRecoveryOptions(), func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		cutPower(s.ListRegionNodes(2))
		s.Scheduler.RunFor(3 * time.Second)
		gateway, pendingCount := s.ListRegionNodes(1)[0], 2
		var reported []*cutlinev1.GroupRecovery
		for _, prefix := range []string{GetKeyPrefix(s.cell), "r02"} {
			gateway.sendRecovery(gateway.GetRunning(), newPrefixRecovery(prefix), func(response *cutlinev1.RecoverResponse, _ error) {
				pendingCount--
				reported = append(reported, response.GetGroups()...)
			})
			s.Scheduler.RunFor(10 * time.Millisecond)
		}
		s.WaitUntil(recoverTimeout, "both commands have ended", func() bool { return pendingCount == 0 })
		s.Scheduler.RunFor(time.Second)
		s.require(len(reported) > 0, "both commands have failed")
		cluster := gateway.GetRunning().GetDirectory()
		for _, group := range reported {
			recorded := cluster.Cells[cluster.FindCellIndex(group.Start)].Recovery
			s.require(recorded != nil && cluster.GetNode(recorded.SourceNode).Name == group.Source,
				"the response has {%v}, and the directory %+v", group, recorded)
		}
		s.RecoverGroups(newPrefixRecovery("r02"), gateway)
	})
}
