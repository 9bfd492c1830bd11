package simulation

import (
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/tools/checker"
)

// removeCheckpoints deletes the kept checkpoints of the cell with id from holders.
func (s *scenario) removeCheckpoints(id directory.GroupID, holders ...*Node) {
	for _, holder := range holders {
		var storePaths []string
		for _, file := range listFiles(holder, fmt.Sprintf("/%d-", id)) {
			storePaths = append(storePaths, path.Dir(file.Path))
		}
		s.require(len(storePaths) > 0, "%s has no checkpoint of cell %d", holder.Identity.Name, id)
		for _, storePath := range slices.Compact(storePaths) {
			s.requireSuccess(checkpoint.Remove(holder.GetProcess().GetFileSystem(), storePath))
		}
	}
}

// Three cells have merged after the copy.
func TestMergedCellContinuesFromKeptReplicaOfEachPart(t *testing.T) {
	t.Parallel()
	for name, isOnOtherNodes := range map[string]bool{"one_node": false, "several_nodes": true} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, recoveryOptions, func(s *scenario) {
				s.StopLoad()
				nodes, survivors := s.ListRegionNodes(2), s.ListRegionNodes(0)
				boundaries := []string{formatKey(s.cell, "t"), formatKey(s.cell, "m")}
				putKeys := func(names ...string) (writes []*checker.Operation) {
					for _, name := range names {
						writes = append(writes, s.waitForPut(2*failoverTimeout, formatKey(s.cell, name), nodes...))
					}
					return writes
				}
				replaced := putKeys("a", "p", "z")
				inherited := putKeys("b", "q", "y")
				for _, boundary := range boundaries {
					s.splitAt(boundary, nodes...)
				}
				lastID := s.FindCell([]byte(boundaries[0])).ID
				// The lost interval of a checkpoint from before a split would start at that split.
				for _, holder := range nodes {
					holder.GetRunning().Host.ReleaseLog([]directory.GroupID{s.cell.ID, s.FindCell([]byte(boundaries[1])).ID, lastID})
				}
				s.Scheduler.RunFor(time.Second)
				writes := slices.Concat(inherited, putKeys("a", "p", "z"))
				s.Scheduler.RunFor(2 * time.Second)
				images := stopNodes(nodes...)
				restartNodes(nodes...)
				for _, boundary := range boundaries {
					s.mergeAt(boundary, nodes...)
				}
				lost := putKeys("x")[0]
				s.Scheduler.RunFor(witnessDelay)
				s.startOnOutdatedCopies(images)
				if isOnOtherNodes {
					s.Scheduler.RunFor(5 * time.Second)
					s.removeCheckpoints(s.cell.ID, nodes[1:]...)
					s.removeCheckpoints(lastID, nodes[0])
				}

				planned := s.planCellRecovery(survivors...)
				s.require(planned.SourceCheckpointCount == 3, "the plan is {%v}; expected three sources", planned)
				recovered := findRecovery(s.RecoverGroups(newPrefixRecovery("r02"), survivors...), s.cell.ID)
				s.require(writes[len(writes)-1].Revision <= recovered.LostAfter && recovered.LostAfter < lost.Revision, "the result is {%v}", recovered)
				s.waitForHealth()
				for range 2 {
					for _, write := range writes {
						s.requireValue(write, survivors...)
					}
					for _, write := range slices.Concat(replaced, writes) {
						s.requireRowAt(survivors[0], Target{AsOf: write.Revision}, write)
					}
					s.requireAbsent(string(lost.Key), survivors...)
					restartNodes(nodes...)
					putKeys("w")
				}
				s.Finish(0)
			})
		})
	}
}

func TestMergedCellResolvesIntentOfLaterKeptReplica(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		// startOnOutdatedCopies restores region 2.
		s.homeKey, s.partKey, s.homeNodes, s.partNodes = s.partKey, s.homeKey, s.partNodes, s.homeNodes
		const boundary = "r02/z"
		s.splitAt(boundary, s.partNodes...)
		s.homeCell, s.partCell = s.partCell, s.FindCell([]byte(boundary)).ID
		s.commitTransfer()
		s.waitForCleanup()
		s.Scheduler.RunFor(2 * time.Second)
		s.startTransfer(false)
		s.coordinator.Kill()
		s.partitionNodes(s.partNodes...)
		s.Scheduler.RunFor(2 * time.Second)
		s.require(s.countIntents() > 0, "the copy has no intent")
		images := stopNodes(s.partNodes...)
		restartNodes(s.partNodes...)
		s.coordinator.Start()
		s.Network.Heal()
		s.waitForHealth()
		s.Scheduler.RunFor(15 * time.Second)
		s.mergeAt(boundary, s.partNodes...)
		s.Scheduler.RunFor(witnessDelay)
		s.startOnOutdatedCopies(images)
		s.RecoverGroups(newPrefixRecovery("r02"), s.homeNodes...)
		s.waitForHealth()
		s.requireCounters("1", 30*time.Second)
		s.commitTransfer()
		s.requireCounters("2", 30*time.Second)
	})
}
