package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/storage/history"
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

// The source of the left cell has the absorbed rows from the decision of its recovery until the start of its epoch.
func TestCellWithLostMergeListsNoOutdatedRowDuringItsRecovery(t *testing.T) {
	options := newLostMergeOptions()
	options.seedCount = 3
	runSeeds(t, options, func(s *scenario) {
		boundary, writes := s.splitWithWrites()
		s.StopLoad()
		s.recoverWithoutMerge(boundary, func([]*Node) {})
		owners, listedCount := s.ListRegionNodes(2), 0
		checkList := func(result *cutlinev1.Result) {
			for _, row := range result.Rows {
				s.require(string(row.Key) < boundary, "a list has the outdated row %q", row.Key)
				listedCount++
			}
		}
		var sendLists func()
		sendLists = func() {
			s.Scheduler.Schedule(10*time.Millisecond, sendLists)
			for _, owner := range owners {
				// A list with a staleness bound needs no quorum, so it does not depend on when the other voters are fenced.
				for _, maxStalenessMs := range []uint32{0, 60_000} {
					startUnrecorded(owner, &cutlinev1.Operation{
						Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: []byte(writes[0].Key), End: getScenarioRange(s.cell).End,
						MaxStalenessMs: maxStalenessMs,
					}, 100*time.Millisecond, checkList)
				}
			}
		}
		sendLists()
		s.RecoverGroups(newPrefixRecovery(string(writes[0].Key)), s.Nodes...)
		s.WaitUntil(RecoveryTimeout, "a list has returned a row", func() bool { return listedCount > 0 })
	})
}

// A node that has just restarted routes by its saved directory, so it asks the left cell for the keys of both.
func TestCellWithLostMergeServesNoHistoryOfAbsorbedKeys(t *testing.T) {
	runSeeds(t, newLostMergeOptions(), func(s *scenario) {
		boundary, writes := s.splitWithWrites()
		s.StopLoad()
		s.recoverWithoutMerge(boundary, func([]*Node) {})
		keys := keyspace.Range{Start: []byte(writes[0].Key), End: getScenarioRange(s.cell).End}
		replicas := s.FindLeader(s.cell.ID).GetRunning().Replicas

		page := Await(s.Cluster, func(done func(*replica.Page)) {
			request := replica.PageRequest{Cell: s.cell.ID, Range: keys, Position: replicas.GetPosition(s.cell.ID)}
			replicas.ReadPage(request, func(page *replica.Page, err error) {
				s.requireSuccess(err)
				done(page)
			})
		})
		s.require(len(page.Rows) == 1 && string(page.NextKey) == boundary,
			"the page has the rows %v and the next key %q; expected one row and %q", page.Rows, page.NextKey, boundary)

		err := Await(s.Cluster, func(done func(error)) {
			query := history.ChangeQuery{Range: keys, After: writes[0].Revision, MaxBytes: cutlinev1.PageBytes}
			replicas.ReadChanges(replica.ChangeRequest{Cell: s.cell.ID, ChangeQuery: query}, func(_ history.ChangePage, err error) { done(err) })
		})
		s.require(err != nil && strings.Contains(err.Error(), "does not own all"), "the read of changes has the error %v; expected a refusal", err)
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

// The left cell has the last writes of the third cell, which the root still lists.
func TestCellThatAbsorbedAnotherAfterLostMergeIsRecovered(t *testing.T) {
	for name, isRecorded := range map[string]bool{"deleted_replicas": true, "frozen_replicas": false} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, newLostMergeOptions(), func(s *scenario) {
				boundary, writes := s.splitWithWrites()
				s.StopLoad()
				thirdKey, owners := formatKey(s.cell, "t"), s.ListRegionNodes(2)
				s.splitAt(thirdKey, s.Nodes...)
				s.waitForHealth()
				s.recoverWithoutMerge(boundary, func(gateways []*Node) {
					if isRecorded {
						s.mergeAt(thirdKey, gateways...)
					} else {
						s.Scheduler.RunFor(2 * time.Second)
						owners[0].GetRunning().RequestMerge(0, []byte(thirdKey), attemptTimeout, func(*cutlinev1.MergeCellResponse, error) {})
						s.stepUntil(failoverTimeout, "the merge is staged", func() bool {
							return owners[0].GetRunning().Replicas.GetOutline(s.cell.ID).OpenMerge != nil
						})
						s.partitionNodes(owners...)
						s.WaitUntil(failoverTimeout, "the merge is committed", func() bool {
							return owners[0].GetRunning().Replicas.GetRange(s.cell.ID).Contains([]byte(thirdKey))
						})
					}
					writes[1] = s.waitForPut(failoverTimeout, formatKey(s.cell, "u"), owners...)
				})
				leftKey := string(writes[0].Key)
				listed := s.listFromKey(leftKey)
				s.require(listed.Outcome == checker.OutcomeRefused, "the list has the rows %v; expected a refusal", listed.Rows)
				s.requireNoPut(failoverTimeout, "has absorbed keys that a recovery has given to another cell", leftKey, s.Nodes...)
				s.RecoverGroups(newPrefixRecovery(leftKey), s.Nodes...)
				s.waitForHealth()
				for _, write := range writes {
					s.requireValue(write, s.Nodes...)
					s.waitForContainingCut(s.waitForPut(RecoveryTimeout, string(write.Key), s.Nodes...), s.Nodes...)
				}
				s.requireAcknowledged(s.listFromKey(leftKey))
			})
		})
	}
}
