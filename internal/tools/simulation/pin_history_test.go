package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

func checkPinHistory(s *scenario, gateway *Node, snapshot *cutlinev1.Snapshot) cutlinev1.ErrorCode {
	_, err := awaitRequest(s, gateway, func(running *node.Node, respond func(struct{}, error)) {
		request := &cutlinev1.CreatePinRequest{Name: "new", Snapshot: snapshot}
		running.Gateway.CheckPinHistory(request, attemptTimeout, func(err error) { respond(struct{}{}, err) })
	})
	return cutlinev1.ConvertError(err).GetCode()
}

func TestRecoveredRootPinsNoSnapshotOfLostPinDeletion(t *testing.T) {
	options := scenarioOptions{Config: shortRetention}
	options.RegionCount, options.HasRecoveries = 2, true
	runScenario(t, options, func(s *scenario) {
		lostNodes, survivors := s.ListRegionNodes(0), s.ListRegionNodes(1)
		// Only the cells of the lost region learn of the deletion.
		s.cell = s.Initial.Cells[0]
		// Each call replaces the files that a later snapshot needs.
		overwriteKey := func() {
			for range 50 {
				s.putRandomValue(formatKey(s.cell, "key"), 4<<10, lostNodes[0])
				s.Scheduler.RunFor(200 * time.Millisecond)
			}
		}
		createPin := func(name string) *cutlinev1.Snapshot {
			asOf := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), lostNodes...).Revision
			snapshot := &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: asOf}}
			_, err := awaitRequest(s, lostNodes[0], func(running *node.Node, respond func(*cutlinev1.Pin, error)) {
				running.Root.CreatePin(&cutlinev1.CreatePinRequest{Name: name, Snapshot: snapshot}, attemptTimeout, respond)
			})
			s.requireSuccess(err)
			overwriteKey()
			return snapshot
		}
		kept, deleted := createPin("kept"), createPin("deleted")
		s.partitionNodes(lostNodes...)
		s.Scheduler.RunFor(time.Second)
		// The first cuts of the new epoch repeat positions of this cut. Without its pin, the load could meet the bug of
		// TestKnownBugFirstCutsOfRecoveredRootAreExpiredForReturningRegion.
		lastCut := &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: s.getLatestCut(survivors...).Number}}
		_, err := awaitRequest(s, lostNodes[0], func(running *node.Node, respond func(*cutlinev1.Pin, error)) {
			running.Root.CreatePin(&cutlinev1.CreatePinRequest{Name: "last", Snapshot: lastCut}, attemptTimeout, respond)
		})
		s.requireSuccess(err)
		s.Scheduler.RunFor(2 * time.Second)
		_, err = awaitRequest(s, lostNodes[0], func(running *node.Node, respond func(struct{}, error)) {
			running.Root.DeletePin("deleted", nil, attemptTimeout, func(err error) { respond(struct{}{}, err) })
		})
		s.requireSuccess(err)
		// This replica keeps the history. The others must still prevent the pin.
		lostNodes[1].Kill()
		overwriteKey()
		s.waitForCollection(deleted.GetAsOf(), lostNodes[2])
		cutPower(lostNodes)
		s.RecoverGroups(newRootRecovery(), survivors...)
		s.Heal()
		s.waitForHealth()
		s.Scheduler.RunFor(3 * time.Second)

		s.requireSuccess(s.getPinError("deleted", survivors[0]))
		for _, snapshot := range []*cutlinev1.Snapshot{deleted, {Selector: &cutlinev1.Snapshot_Pin{Pin: "deleted"}}} {
			code := checkPinHistory(s, survivors[0], snapshot)
			s.require(code == cutlinev1.ErrorCode_ERROR_CODE_EXPIRED, "a pin of {%v} has the code %v; expected EXPIRED", snapshot, code)
		}
		code := checkPinHistory(s, survivors[0], kept)
		s.require(code == cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED, "a pin of the kept snapshot has the code %v", code)
		s.require(survivors[0].GetRunning().GetDirectory().RootRecovery.LostThrough > deleted.GetAsOf(), "the recovery has no time")
	})
}

// The first cut of the new epoch has the last position that the survivors know of a cut-off cell, which has collected past it.
func TestKnownBugFirstCutsOfRecoveredRootAreExpiredForReturningRegion(t *testing.T) {
	options := scenarioOptions{Config: shortRetention}
	options.RegionCount, options.HasRecoveries = 2, true
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		s.cell = s.Initial.Cells[0]
		lostNodes, survivors := s.ListRegionNodes(0), s.ListRegionNodes(1)
		overwriteKey := func() {
			for range 100 {
				s.putRandomValue(formatKey(s.cell, "key"), 4<<10, lostNodes[0])
				s.Scheduler.RunFor(200 * time.Millisecond)
			}
		}
		overwriteKey()
		s.partitionNodes(lostNodes...)
		s.Scheduler.RunFor(3 * time.Second)
		overwriteKey()
		cutPower(lostNodes)
		s.RecoverGroups(newRootRecovery(), survivors...)
		reader := s.NewClient("reader", survivors...)
		s.Scheduler.RunFor(15 * time.Second)
		cut := Await(s.Cluster, func(done func(*checker.CutObservation)) { reader.GetCut(&cutlinev1.GetCutRequest{}, done) })
		s.Heal()
		var read *checker.SnapshotRead
		for attemptCount := 0; attemptCount < 10 && (read == nil || read.Outcome == checker.OutcomeRefused); attemptCount++ {
			read = Await(s.Cluster, func(done func(*checker.SnapshotRead)) {
				reader.Scan(ScanOptions{Target: Target{Cut: cut.Number}, Keys: s.cell.Range}, done)
			})
		}
		age := time.Duration(s.GetTrueTime()-cut.SealedAt) * time.Microsecond
		s.require(age < shortRetention.Retention, "cut %d is %v old; expected one within its window", cut.Number, age)
		s.require(read.Outcome == checker.OutcomeExpired, "a scan at the cut ends as %s, so the known bug is fixed", read.Outcome)
	})
}

// recoverRootThatMissedPin creates the pin "audit" while one root voter is down, and recovers the root from that voter.
// It returns a survivor, the write that the pin keeps, and the loss that the plan has reported.
func (s *scenario) recoverRootThatMissedPin(
	pinAge time.Duration, isSenderLost bool,
) (*Node, *checker.Operation, *cutlinev1.PinLoss) {
	s.StopLoad()
	rootNodes := s.ListReplicaNodes(rootID)
	source := excludeNodes(s.ListRegionNodes(0), s.FindLeader(rootID))[0]
	lostNodes, survivors := excludeNodes(rootNodes, source), excludeNodes(s.Nodes, rootNodes...)
	source.Kill()
	write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), survivors...)
	request := &cutlinev1.CreatePinRequest{Name: "audit", Snapshot: &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: write.Revision}}}
	sender := survivors[0]
	if isSenderLost {
		sender = lostNodes[0]
	}
	_, err := awaitRequest(s, sender, func(running *node.Node, respond func(*cutlinev1.Pin, error)) {
		running.Root.CreatePin(request, attemptTimeout, respond)
	})
	s.requireSuccess(err)
	s.Scheduler.RunFor(pinAge)
	startLostNodes := cutPower(lostNodes)
	source.Start()
	loss := s.planPinLoss(survivors...)
	s.RecoverGroups(newRootRecovery(), survivors...)
	startLostNodes()
	s.waitForHealth()
	return survivors[0], write, loss
}

func newMissedPinOptions() scenarioOptions {
	options := scenarioOptions{Config: shortRetention}
	options.RegionCount, options.CellsPerRegion, options.HasRecoveries = 2, 2, true
	return options
}

func TestRecoveredRootKeepsPinThatSurvivorsHold(t *testing.T) { requireHeldPinIsKept(t, true) }

func TestRecoveredRootKeepsPinThatSurvivorsHoldAndHaveSent(t *testing.T) {
	requireHeldPinIsKept(t, false)
}

func requireHeldPinIsKept(t *testing.T, isSenderLost bool) {
	runScenario(t, newMissedPinOptions(), func(s *scenario) {
		survivor, write, loss := s.recoverRootThatMissedPin(3*shortRetention.Retention, isSenderLost)
		s.require(slices.Contains(loss.Pins, "audit"), "the plan reports {%v}; expected the pin audit", loss)
		s.waitForCollection(s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), survivor).Revision, s.ListReplicaNodes(s.cell.ID)...)
		pin, err := awaitRequest(s, survivor, func(running *node.Node, respond func(*cutlinev1.Pin, error)) {
			running.Root.GetPin("audit", attemptTimeout, respond)
		})
		s.requireSuccess(err)
		s.require(pin.Snapshot.GetAsOf() == write.Revision, "the pin is {%v}; expected the time %d", pin, write.Revision)
		code := checkPinHistory(s, survivor, &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Pin{Pin: "audit"}})
		s.require(code == cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED, "a read of the pin has the code %v", code)
	})
}

func TestRecoveryOfRootReportsLostPinWithinWindow(t *testing.T) {
	runScenario(t, newMissedPinOptions(), func(s *scenario) {
		survivor, write, loss := s.recoverRootThatMissedPin(0, false)
		s.requireSuccess(s.getPinError("audit", survivor))
		isReported := slices.Equal(loss.Pins, []string{"audit"}) && 0 < loss.LostAfterTime && loss.LostAfterTime < write.Revision
		s.require(isReported, "the plan reports {%v}; expected the pin audit, and a time before %d", loss, write.Revision)
	})
}
