package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/checker"
)

// horizonScenario has one declared account in the first region, and one in scenario.cell, the home of its transfers.
type horizonScenario struct {
	*scenario
	local                 directory.Cell
	localKey, homeKey     string
	localNodes, homeNodes []*Node
}

func runHorizonScenario(t *testing.T, run func(s horizonScenario)) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}, seedCount: 3}, func(base *scenario) {
		s := horizonScenario{scenario: base, local: base.Initial.Cells[0]}
		s.localKey, s.homeKey = formatKey(s.local, "m"), formatKey(s.cell, "m")
		s.localNodes, s.homeNodes = s.ListReplicaNodes(s.local.ID), s.ListReplicaNodes(s.cell.ID)
		for _, key := range []string{s.localKey, s.homeKey} {
			s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("scenario", s.localNodes...).DeclareCrossCell(key, done) }))
		}
		s.Scheduler.RunFor(2 * time.Second)
		s.requireAcknowledged(s.transferUnit())
		s.Scheduler.RunFor(time.Second)
		run(s)
	})
}

func (s horizonScenario) transferUnit() *checker.Operation {
	transfer := client.Txn{Then: []client.Op{client.OpIncrement(s.homeKey, -1), client.OpIncrement(s.localKey, 1)}}
	operation, err := transfer.BuildOperation()
	s.requireSuccess(err)
	return s.executeOperation(operation, s.localNodes[0])
}

// scanKeys returns the keys that a scan delivers before it ends.
func (s horizonScenario) scanKeys(keys keyspace.Range, cutNumber uint64, asReported bool) (found []string, err error) {
	reader := pageReader{target: s.localNodes[0], timeout: 2 * attemptTimeout, handlePage: func(page *replica.Page) {
		for _, row := range page.Rows {
			found = append(found, string(row.Key))
		}
	}}
	request := &cutlinev1.ScanRequest{
		Range:     &cutlinev1.KeyRange{Start: keys.Start, End: keys.End},
		Snapshot:  &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: cutNumber}, AsReported: asReported},
		TimeoutMs: uint32(attemptTimeout.Milliseconds()),
	}
	err = Await(s.Cluster, func(done func(error)) { reader.readPages(request, done) })
	return found, err
}

func TestHorizonPassesStragglerAndPinKeepsBothViews(t *testing.T) {
	runHorizonScenario(t, func(s horizonScenario) {
		startNodes := cutPower(s.homeNodes[:2])
		transferredAt := s.GetTrueTime()
		write := s.requireAcknowledged(s.putKey(s.localKey+"-later", s.localNodes...))
		first := s.waitForContainingCut(write, s.localNodes...)
		delay := time.Duration(first.SealedAt-transferredAt) * time.Microsecond
		s.require(delay > time.Second/2 && delay < cut.LagThreshold+time.Second/4, "the straggler has delayed the horizon by %v", delay)
		s.require(findPosition(first.Ranges, s.cell) < write.Revision, "cut %+v has a position that was not reported", first)

		homeKeys := getScenarioRange(s.cell)
		requireView := func(asReported bool) {
			found, err := s.scanKeys(homeKeys, first.Number, asReported)
			s.require(err == nil && len(found) == 1, "the scan with as_reported %t returned %q and error %v", asReported, found, err)
		}
		requireView(true)
		_, err := s.scanKeys(homeKeys, first.Number, false)
		s.require(checker.ClassifyError(err) == checker.OutcomeRefused, "the scan of the straggler at the horizon ended with %v", err)
		s.requireSuccess(s.createPin("both", Target{Cut: first.Number}, s.localNodes...))

		startNodes()
		s.waitForHealth()
		s.Scheduler.RunFor(3 * s.config.Retention)
		requireView(true)
		requireView(false)
	})
}

func TestKeyInDoubtStopsOnlyItsOwnReaders(t *testing.T) {
	runHorizonScenario(t, func(s horizonScenario) {
		neighbors := []string{formatKey(s.local, "a"), formatKey(s.local, "z")}
		reader := s.NewClient("scenario", s.localNodes[1])
		startFeed := func(kind checker.FeedKind, key string, fromCut uint64) *FeedReader {
			record := &checker.Feed{Kind: kind, FromCut: fromCut, Start: checker.ByteString(key), End: checker.ByteString(key + "\x00")}
			return reader.StartFeed(record, func() {})
		}
		unaffected := []*FeedReader{startFeed(checker.FeedWatch, neighbors[0], 0), startFeed(checker.FeedWatch, neighbors[1], 0)}
		affected := []*FeedReader{
			startFeed(checker.FeedWatch, s.localKey, 0),
			startFeed(checker.FeedChanges, s.localKey, s.getLatestCut(s.localNodes...).Number),
		}
		s.Scheduler.RunFor(time.Second)

		// The home commits, and its reply is lost.
		for _, from := range s.homeNodes {
			for _, to := range excludeNodes(s.Nodes, s.homeNodes...) {
				s.Network.SetBlocked(from.Machine, to.Machine, true)
			}
		}
		s.require(s.transferUnit().Outcome == checker.OutcomeUnknown, "the outcome of the transfer is known")
		for range 20 {
			for index, key := range neighbors {
				write := s.requireAcknowledged(s.putKey(key, s.localNodes...))
				s.WaitUntil(time.Second/2, "the watch of "+key+" has its write", func() bool {
					return unaffected[index].Record.GetLastBatch().Revision >= write.Revision
				})
			}
			s.Scheduler.RunFor(time.Second / 4)
		}
		namesKeyAndHome := func(err error) bool {
			return err != nil && strings.Contains(err.Error(), fmt.Sprintf("key %q is in doubt", s.localKey)) &&
				strings.Contains(err.Error(), fmt.Sprintf("cell %d in region %s", s.cell.ID, s.cell.Region))
		}
		for _, feed := range affected {
			s.require(slices.ContainsFunc(feed.Errors, namesKeyAndHome), "%v has the errors %v", feed.Record, feed.Errors)
			feed.Stop()
		}
		latest := s.getLatestCut(s.localNodes...)
		s.requireSuccess(s.createPin("in-doubt", Target{Cut: latest.Number}, s.localNodes...))
		found, err := s.scanKeys(getScenarioRange(s.local), latest.Number, false)
		s.require(slices.Equal(found, neighbors[:1]) && namesKeyAndHome(err), "the scan returned %q and error %v", found, err)

		// The floor passes the revision of the transfer before the cell learns of it.
		s.Scheduler.RunFor(2 * s.config.Retention)
		s.Heal()
		s.WaitUntil(RecoveryTimeout, "the key is resolved", func() bool { return s.getKey(s.localKey, s.localNodes...).Outcome == checker.OutcomeOK })
		for _, member := range s.localNodes {
			rows := s.requireScan(Target{Cut: latest.Number}, getScenarioRange(s.local), member).Rows
			s.require(len(rows) == 3 && rows[1].Value == "2", "the pinned cut has the rows %v", rows)
		}
		for _, feed := range unaffected {
			s.require(len(feed.Errors) == 0, "%v has the errors %v", feed.Record, feed.Errors)
			feed.Stop()
		}
	})
}

func TestIdleCellsDelayHorizonBriefly(t *testing.T) {
	runHorizonScenario(t, func(s horizonScenario) {
		s.StopLoad()
		for range 5 {
			s.Scheduler.RunFor(chooseDuration(s.random, 3*time.Second, 4*time.Second))
			write := s.requireAcknowledged(s.putKey(s.localKey+"-later", s.localNodes...))
			delay := time.Duration(s.waitForContainingCut(write, s.localNodes...).SealedAt-write.Revision) * time.Microsecond
			s.require(delay < 400*time.Millisecond, "the horizon has reached a write after %v", delay)
		}
	})
}

func TestDeclarationDividesNoTransactionOfDissolvedGroup(t *testing.T) {
	runHorizonScenario(t, func(s horizonScenario) {
		group := formatKey(s.cell, "group/")
		s.declareKeyGroup(group)
		caller := s.NewClient("scenario", s.localNodes...)
		declarePrefix := func() error {
			return Await(s.Cluster, func(done func(error)) { caller.DeclareCrossCell(group+"a", done) })
		}
		s.partitionNodes(s.homeNodes...)
		s.Scheduler.RunFor(5 * time.Second)
		err := Await(s.Cluster, func(done func(error)) { caller.SetGroupDepth(group, 0, done) })
		s.require(checker.ClassifyError(err) == checker.OutcomeUnknown, "setting group depth 0 ended with %v", err)
		declarationErr := declarePrefix()

		// The isolated cell still has the group.
		txn := client.Txn{Then: []client.Op{client.OpPut(group+"a", []byte("a")), client.OpPut(group+"z", []byte("z"))}}
		operation, err := txn.BuildOperation()
		s.requireSuccess(err)
		s.requireAcknowledged(s.executeOperation(operation, s.homeNodes...))
		s.Scheduler.RunFor(2 * time.Second)
		latest := s.getLatestCut(s.localNodes...)
		s.requireSuccess(s.createPin("isolated", Target{Cut: latest.Number}, s.localNodes...))

		s.Heal()
		s.waitForHealth()
		s.Scheduler.RunFor(3 * time.Second)
		found, err := s.scanKeys(keyspace.NewPrefixRange([]byte(group)), latest.Number, false)
		s.require(err == nil && len(found) != 1, "the scan of the transaction returned %q and error %v", found, err)
		s.require(checker.ClassifyError(declarationErr) == checker.OutcomeRefused,
			"the declaration during the partition ended with %v", declarationErr)
		s.requireSuccess(declarePrefix())
	})
}
