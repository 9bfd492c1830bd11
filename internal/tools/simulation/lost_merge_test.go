package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
)

// recoverWithoutMerge merges at boundary and calls changeCells, while region 0 is cut off. That region then recovers
// the root, and restarts the absorbed cell without keys. At the end, the other regions return.
func (s *scenario) recoverWithoutMerge(boundary string, changeCells func(gateways []*Node)) {
	survivors := s.ListRegionNodes(0)
	others := excludeNodes(s.Nodes, survivors...)
	s.partitionNodes(survivors...)
	s.mergeAt(boundary, others...)
	changeCells(others)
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
		s.recoverWithoutMerge(boundary, func([]*Node) {})
		writes[1] = s.waitForPut(RecoveryTimeout, rightKey, s.Nodes...)
		listed := s.listFromKey(leftKey)
		s.require(listed.Outcome == checker.OutcomeRefused && strings.Contains(listed.Error, "cutline recover"),
			"the list has the rows %v and the error %q; expected a refusal", listed.Rows, listed.Error)
		s.requireNoPut(time.Second, "", leftKey, s.Nodes...)
		s.requireValue(writes[0], s.Nodes...)

		s.RecoverGroups(newPrefixRecovery(leftKey), s.Nodes...)
		s.waitForHealth()
		listed = s.requireAcknowledged(s.listFromKey(leftKey))
		rows := listed.Rows
		if string(listed.End) == boundary {
			// A page ends with its cell after half of its timeout.
			rows = append(rows, s.requireAcknowledged(s.listFromKey(boundary)).Rows...)
		}
		s.require(len(rows) == 2 && rows[0].Revision == writes[0].Revision && rows[1].Revision == writes[1].Revision,
			"the list has the rows %v; expected the revisions %d and %d", rows, writes[0].Revision, writes[1].Revision)
		s.waitForContainingCut(s.waitForPut(RecoveryTimeout, leftKey, s.Nodes...), s.Nodes...)
	})
}

// The merge removes the boundary "m". Each step then splits at its key, or merges there if it repeats an earlier step.
func TestCellThatSplitAfterLostMergeIsRecovered(t *testing.T) {
	for _, steps := range []string{"c", "m", "t", "c f", "f c", "c m", "t c", "c m c", "c t f"} {
		t.Run(steps, func(t *testing.T) {
			runSeeds(t, newLostMergeOptions(), func(s *scenario) {
				boundary, writes := s.splitWithWrites()
				s.StopLoad()
				rightKey := string(writes[1].Key)
				writes = writes[:1]
				s.recoverWithoutMerge(boundary, func(gateways []*Node) {
					names := strings.Fields(steps)
					for index, name := range names {
						if slices.Contains(names[:index], name) {
							s.mergeAt(formatKey(s.cell, name), gateways...)
						} else {
							s.splitAt(formatKey(s.cell, name), gateways...)
						}
					}
					for _, name := range []string{"b", "d", "g"} {
						writes = append(writes, s.waitForPut(failoverTimeout, formatKey(s.cell, name), gateways...))
					}
				})
				for _, write := range writes {
					for _, row := range s.listFromKey(string(write.Key)).Rows {
						s.require(string(row.Key) < boundary, "a list from %q has the outdated row %q", write.Key, row.Key)
					}
				}

				s.RecoverGroups(newPrefixRecovery(""), s.Nodes...)
				s.waitForHealth()
				for _, write := range append(writes, s.waitForPut(RecoveryTimeout, rightKey, s.Nodes...)) {
					s.requireValue(write, s.Nodes...)
					// The root must also record the splits of the new epoch.
					s.splitAt(string(write.Key), s.Nodes...)
					s.waitForContainingCut(s.waitForPut(RecoveryTimeout, string(write.Key), s.Nodes...), s.Nodes...)
				}
			})
		})
	}
}

func newLostMergeOptions() scenarioOptions {
	options := recoveryOptions
	options.CellsPerRegion = 1
	options.seedCount = 1
	return options
}

// The left cell has the only copy of the third cell, which the root still lists.
func TestKnownBugCellThatAbsorbedAnotherAfterLostMergeCannotBeRecovered(t *testing.T) {
	runSeeds(t, newLostMergeOptions(), func(s *scenario) {
		boundary, writes := s.splitWithWrites()
		s.StopLoad()
		s.splitAt(formatKey(s.cell, "t"), s.Nodes...)
		s.waitForHealth()
		s.recoverWithoutMerge(boundary, func(gateways []*Node) { s.mergeAt(formatKey(s.cell, "t"), gateways...) })
		leftKey := string(writes[0].Key)
		listed := s.listFromKey(leftKey)
		s.require(listed.Outcome == checker.OutcomeRefused, "the list has the rows %v; expected a refusal", listed.Rows)
		_, err := s.requestRecovery(newPrefixRecovery(leftKey), s.Nodes...)
		s.require(err != nil && strings.Contains(err.Error(), "nothing to recover"), "the recovery has the error %v", err)
		s.requireNoPut(failoverTimeout, "has absorbed keys that a recovery has given to another cell", leftKey, s.Nodes...)
	})
}
