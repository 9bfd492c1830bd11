package simulation

import (
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
)

// recoverWithoutMerge merges at boundary and splits at splitKeys, while region 0 is cut off. That region then recovers
// the root, and restarts the absorbed cell without keys. At the end, the other regions return.
func (s *scenario) recoverWithoutMerge(boundary string, splitKeys ...string) {
	survivors := s.ListRegionNodes(0)
	others := excludeNodes(s.Nodes, survivors...)
	s.partitionNodes(survivors...)
	s.mergeAt(boundary, others...)
	for _, key := range splitKeys {
		s.splitAt(key, others...)
	}
	s.Scheduler.RunFor(2 * time.Second)
	startOthers := cutPower(others)
	s.Network.Heal()
	s.RecoverGroups(newRootRecovery(), survivors...)
	request := newPrefixRecovery(boundary)
	request.AllowEmpty = true
	s.RecoverGroups(request, survivors...)
	startOthers()
	s.Scheduler.RunFor(2 * failoverTimeout)
}

// listFromKey lists the keys of the scenario from start.
func (s *scenario) listFromKey(start string) *checker.Operation {
	return s.executeOperation(&cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: []byte(start), End: getScenarioRange(s.cell).End,
	}, s.Nodes...)
}

// The left cell returns with the earlier rows of the right one, and the root cannot record their merge.
func TestCellWithLostMergeListsNoOutdatedRowAndIsRecovered(t *testing.T) {
	options := recoveryOptions
	options.CellsPerRegion = 1
	options.meanDelay = 400 * time.Millisecond
	runScenario(t, options, func(s *scenario) {
		boundary, writes := s.splitWithWrites()
		leftKey, rightKey := string(writes[0].Key), string(writes[1].Key)
		s.recoverWithoutMerge(boundary)
		writes[1] = s.waitForPut(RecoveryTimeout, rightKey, s.Nodes...)
		listed := s.listFromKey(leftKey)
		s.require(listed.Outcome == checker.OutcomeRefused && strings.Contains(listed.Error, "cutline recover"),
			"the list has the rows %v and the error %q; expected a refusal", listed.Rows, listed.Error)
		s.requireNoPut(time.Second, leftKey, s.Nodes...)
		s.requireValue(writes[0], s.Nodes...)

		s.RecoverGroups(newPrefixRecovery(leftKey), s.Nodes...)
		s.waitForHealth()
		rows := s.requireAcknowledged(s.listFromKey(leftKey)).Rows
		s.require(len(rows) == 2 && rows[0].Revision == writes[0].Revision && rows[1].Revision == writes[1].Revision,
			"the list has the rows %v; expected the revisions %d and %d", rows, writes[0].Revision, writes[1].Revision)
		s.waitForContainingCut(s.waitForPut(RecoveryTimeout, leftKey, s.Nodes...), s.Nodes...)
	})
}

// The root can record neither the merge nor the split.
func TestKnownBugCellThatSplitAfterLostMergeCannotBeRecovered(t *testing.T) {
	options := recoveryOptions
	options.CellsPerRegion = 1
	options.seedCount = 1
	runSeeds(t, options, func(s *scenario) {
		boundary, writes := s.splitWithWrites()
		s.StopLoad()
		leftKey := string(writes[0].Key)
		s.recoverWithoutMerge(boundary, leftKey)
		listed := s.listFromKey(leftKey)
		s.require(listed.Outcome == checker.OutcomeRefused, "the list has the rows %v; expected a refusal", listed.Rows)
		_, err := s.requestRecovery(newPrefixRecovery(leftKey), s.Nodes...)
		s.require(err != nil && strings.Contains(err.Error(), "nothing to recover"), "the recovery has the error %v", err)
		s.requireNoPut(failoverTimeout, leftKey, s.Nodes...)
	})
}
