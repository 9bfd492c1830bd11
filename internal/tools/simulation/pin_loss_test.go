package simulation

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/tools/checker"
)

// planPinLoss waits for the plan of a recovery of the root, and returns its PinLoss without the pins of the load that it
// has a reason to name.
func (s *scenario) planPinLoss(gateways ...*Node) (loss *cutlinev1.PinLoss) {
	request := newRootRecovery()
	request.AcceptDataLoss = false
	var response *cutlinev1.RecoverResponse
	s.WaitUntil(RecoveryTimeout, "a recovery of the root is planned", func() bool {
		response, _ = s.requestRecovery(request, gateways...)
		loss = response.GetPinLoss()
		return loss != nil
	})
	running := slices.DeleteFunc(slices.Clone(s.Nodes), func(other *Node) bool { return other.GetRunning() == nil })
	retained := s.listPinsOfNewerRetentions(s.nodesByName[response.Groups[0].Source], running)
	loss.Pins = slices.DeleteFunc(loss.Pins, func(name string) bool {
		return isPinOfLoad(name) && (slices.Contains(retained, name) || s.mayHaveChangedPin(name, loss.LostAfterTime))
	})
	return loss
}

// mayHaveChangedPin reports whether the load may have created or deleted its pin with name after revision,
// by the time of any region.
func (s *scenario) mayHaveChangedPin(name string, revision int64) bool {
	index := slices.IndexFunc(s.History.Pins, func(pin *checker.Pin) bool { return pin.Name == name })
	if index < 0 {
		number, err := strconv.Atoi(strings.TrimPrefix(name, "pin-"))
		return err == nil && number <= s.workload.pinCount
	}
	pin := s.History.Pins[index]
	return pin.LiveUntil != 0 || time.Duration(pin.LiveFrom).Microseconds()+clock.MaxRegionOffset >= revision
}

func isPinOfLoad(name string) bool { return strings.HasPrefix(name, "pin-") }

// createPinAndSchedule creates both with name through gateway, and returns the pin.
func (s *scenario) createPinAndSchedule(name string, gateway *Node) *cutlinev1.Pin {
	_, err := awaitRequest(s, gateway, func(running *node.Node, respond func(*cutlinev1.PinSchedule, error)) {
		schedule := &cutlinev1.PinSchedule{Name: name, Period: cutlinev1.PinPeriod_PIN_PERIOD_DAILY, TtlMs: uint64((48 * time.Hour).Milliseconds())}
		running.Root.CreatePinSchedule(schedule, attemptTimeout, respond)
	})
	s.requireSuccess(err)
	pin, err := awaitRequest(s, gateway, func(running *node.Node, respond func(*cutlinev1.Pin, error)) {
		running.Root.CreatePin(&cutlinev1.CreatePinRequest{Name: name}, attemptTimeout, respond)
	})
	s.requireSuccess(err)
	return pin
}

// listPinsOfNewerRetentions returns the pins of each survivor whose retention is ahead of the root replica of source.
// A plan must name them, because each may have been created again with a longer TTL after the last entry of source.
func (s *scenario) listPinsOfNewerRetentions(source *Node, survivors []*Node) (names []string) {
	sourceLog := Await(s.Cluster, source.GetRunning().InspectPins)
	s.require(sourceLog.Index > 0, "the root replica of the source reports no applied index")
	for _, survivor := range survivors {
		if retention := survivor.GetRunning().Replicas.GetRetention(); retention.RootIndex > sourceLog.Index {
			for _, pin := range retention.Pins {
				names = append(names, pin.Name)
			}
		}
	}
	return names
}

func TestRecoveryOfRootReportsEachChangeThatItMayLose(t *testing.T) {
	runSeeds(t, newMissedPinOptions(), func(s *scenario) {
		s.StopLoad()
		source := excludeNodes(s.ListRegionNodes(0), s.FindLeader(rootID))[0]
		rootNodes := s.ListReplicaNodes(rootID)
		lostNodes, survivors := excludeNodes(rootNodes, source), excludeNodes(s.Nodes, rootNodes...)
		kept := s.createPinAndSchedule("kept", survivors[0])
		s.createPinAndSchedule("deleted", survivors[0])
		s.Scheduler.RunFor(3 * time.Second)
		source.Kill()
		s.createPinAndSchedule("known", survivors[0])
		_, err := awaitRequest(s, survivors[1], func(running *node.Node, respond func(struct{}, error)) {
			running.Root.DeletePinSchedule("deleted", nil, attemptTimeout, func(err error) { respond(struct{}{}, err) })
		})
		s.requireSuccess(err)
		unknown := s.createPinAndSchedule("unknown", lostNodes[0])
		startLostNodes := cutPower(lostNodes)
		source.Start()

		checkLoss := func(loss *cutlinev1.PinLoss, expectedPins []string) {
			hasNames := slices.Equal(loss.Pins, expectedPins) && slices.Equal(loss.Schedules, []string{"deleted", "known"})
			s.require(hasNames && kept.CreatedAt < loss.LostAfterTime && loss.LostAfterTime < unknown.CreatedAt,
				"the loss is {%v}; expected pins %q and a time between %d and %d",
				loss, expectedPins, kept.CreatedAt, unknown.CreatedAt)
		}
		planned := s.planPinLoss(survivors...)
		expectedPins := append(slices.DeleteFunc(s.listPinsOfNewerRetentions(source, survivors), isPinOfLoad), "known")
		slices.Sort(expectedPins)
		checkLoss(planned, slices.Compact(expectedPins))
		checkLoss(s.RecoverGroups(newRootRecovery(), survivors...).PinLoss, []string{"known"})
		s.requireSuccess(s.getPinError("kept", survivors[0]))
		startLostNodes()
	})
}

// Only the log of the source shows this pin, because the node that has acknowledged it is lost.
func TestRecoveryOfRootReportsUncommittedPin(t *testing.T) {
	runSeeds(t, newMissedPinOptions(), func(s *scenario) {
		s.StopLoad()
		leader := s.FindLeader(rootID)
		rootNodes := s.ListReplicaNodes(rootID)
		source := excludeNodes(s.ListRegionNodes(0), leader)[0]
		lostNodes, survivors := excludeNodes(rootNodes, source), excludeNodes(s.Nodes, rootNodes...)
		startFollowers := cutPower(excludeNodes(lostNodes, leader))
		s.blockLinks([]*Node{source}, []*Node{leader})
		s.Network.SetBlocked(leader.Machine, source.Machine, false)
		request := &cutlinev1.CreatePinRequest{
			Name: "audit", Snapshot: &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: s.GetTrueTime()}},
		}
		leader.GetRunning().Root.CreatePin(request, attemptTimeout, func(*cutlinev1.Pin, error) {})
		s.Scheduler.RunFor(100 * time.Millisecond)
		leader.PowerLoss()
		loss := s.planPinLoss(survivors...)
		s.require(slices.Equal(loss.Pins, []string{"audit"}), "the plan reports {%v}; expected the pin audit", loss)
		startFollowers()
	})
}

// A lost node has sent this pin and the source has missed it, so only the retention of the survivors names it.
func TestRecoveryOfRootReportsRetainedPin(t *testing.T) {
	runSeeds(t, newMissedPinOptions(), func(s *scenario) {
		s.StopLoad()
		source := excludeNodes(s.ListRegionNodes(0), s.FindLeader(rootID))[0]
		rootNodes := s.ListReplicaNodes(rootID)
		lostNodes := excludeNodes(rootNodes, source)
		source.Kill()
		s.createPinAndSchedule("retained", lostNodes[0])
		survivors := excludeNodes(s.Nodes, rootNodes...)
		s.WaitUntil(RecoveryTimeout, "a survivor keeps history for the pin", func() bool {
			for _, pin := range survivors[0].GetRunning().Replicas.GetRetention().Pins {
				if pin.Name == "retained" {
					return true
				}
			}
			return false
		})
		cutPower(lostNodes)
		source.Start()
		loss := s.planPinLoss(survivors...)
		s.require(slices.Contains(loss.Pins, "retained"), "the plan reports {%v}; expected the pin retained", loss)
	})
}

// The source has missed these changes, and the retention of no survivor has their pins yet.
func TestRecoveryOfRootRepeatsAcknowledgedPinChanges(t *testing.T) {
	options := newMissedPinOptions()
	options.Retention = time.Minute
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		source := excludeNodes(s.ListRegionNodes(0), s.FindLeader(rootID))[0]
		rootNodes := s.ListReplicaNodes(rootID)
		lostNodes, survivors := excludeNodes(rootNodes, source), excludeNodes(s.Nodes, rootNodes...)
		sendChange := func(gateway *Node, send func(running *node.Node, done func(error))) {
			_, err := awaitRequest(s, gateway, func(running *node.Node, respond func(struct{}, error)) {
				send(running, func(err error) { respond(struct{}{}, err) })
			})
			s.requireSuccess(err)
		}
		s.createPinAndSchedule("reused", survivors[0])
		s.createPinAndSchedule("deleted", survivors[0])
		s.Scheduler.RunFor(3 * time.Second)
		source.Kill()
		for _, name := range []string{"reused", "deleted"} {
			sendChange(survivors[1], func(running *node.Node, done func(error)) {
				running.Root.DeletePin(name, nil, attemptTimeout, done)
			})
			sendChange(survivors[1], func(running *node.Node, done func(error)) {
				running.Root.DeletePinSchedule(name, nil, attemptTimeout, done)
			})
		}
		s.Scheduler.RunFor(2 * time.Second)
		expected := []*cutlinev1.Pin{s.createPinAndSchedule("new", survivors[0]), s.createPinAndSchedule("reused", survivors[0])}
		getCut := func(pin *cutlinev1.Pin) *cutlinev1.Cut {
			found, err := awaitRequest(s, survivors[1], func(running *node.Node, respond func(*cutlinev1.Cut, error)) {
				selector := &cutlinev1.GetCutRequest_Number{Number: pin.Snapshot.GetCut()}
				running.Root.GetCut(&cutlinev1.GetCutRequest{Selector: selector, Ranges: new(cutlinev1.KeyRange)}, attemptTimeout, respond)
			})
			s.requireSuccess(err)
			return found
		}
		expectedCut := getCut(expected[0])
		s.Scheduler.RunFor(time.Second)
		cutPower(lostNodes)
		source.Start()
		s.RecoverGroups(newRootRecovery(), survivors...)

		for _, created := range expected {
			restored, err := awaitRequest(s, survivors[0], func(running *node.Node, respond func(*cutlinev1.Pin, error)) {
				running.Root.GetPin(created.Name, attemptTimeout, respond)
			})
			s.require(err == nil && proto.Equal(restored.Snapshot, created.Snapshot), "got {%v} and error %v; expected {%v}", restored, err, created)
		}
		restoredCut := getCut(expected[0])
		s.require(proto.Equal(restoredCut, expectedCut), "the pinned cut is {%v}; expected {%v}", restoredCut, expectedCut)
		s.require(cutlinev1.ConvertError(s.getPinError("deleted", survivors[0])).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND,
			"the recovery has undone the deletion of a pin")
		listed, err := awaitRequest(s, survivors[0], func(running *node.Node, respond func(*cutlinev1.ListPinSchedulesResponse, error)) {
			running.Root.ListPinSchedules(attemptTimeout, respond)
		})
		schedules := listed.GetSchedules()
		s.require(err == nil && len(schedules) == 2 && schedules[0].Name == "new" && schedules[1].Name == "reused",
			"the schedules are %v with error %v; expected new and reused", schedules, err)
	})
}
