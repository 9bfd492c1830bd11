package recovery

import (
	"maps"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/root"
	"github.com/muralto/cutline/internal/root/state"
)

// A recovered root keeps every entry through the last committed cut of its source, so the seal time of that cut bounds
// the changes of pins and schedules that it may lose. Survivors can name such a change in three ways: they have sent
// it, they have it in the uncommitted log of their root replica, or they keep history for its pin.

// pinReport is what a node knows about the last changes of pins and schedules.
type pinReport struct {
	Sent []root.SentPinChange `json:"sent,omitempty"`
	// Log is zero unless the node has a loaded root replica.
	Log root.PinLog `json:"log,omitzero"`
	// Retained names the pins of the retention of the node, which the root has computed at RetentionIndex.
	Retained       []string `json:"retained,omitempty"`
	RetentionIndex uint64   `json:"retention_index,omitempty"`
}

// addPins sets the HeldPins and Pins of report, and calls done on any goroutine.
func (s *Service) addPins(report *nodeReport, done func()) {
	retention := s.config.Replicas.GetRetention()
	report.HeldPins = state.ListHeldPins(retention)
	report.Pins = pinReport{Sent: s.config.Root.ListSentPinChanges(), RetentionIndex: retention.RootIndex}
	for _, pin := range retention.Pins {
		report.Pins.Retained = append(report.Pins.Retained, pin.Name)
	}
	s.config.InspectPins(func(log root.PinLog) {
		report.Pins.Log = log
		done()
	})
}

// planPinLoss describes what the root may lose if it continues from source in epoch.
func (s *survey) planPinLoss(source *replicaReport, epoch directory.Epoch) *cutlinev1.PinLoss {
	// A source without a Machine, or of an earlier release, reports the zero PinLog, so every known change counts.
	kept := s.reports[source.ID.GetNode()].Pins.Log
	changes := s.listSentPinChanges(kept.SealedAt, epoch)
	for _, report := range s.reports {
		changes = append(changes, report.Pins.Log.Uncommitted...)
		if report.Pins.RetentionIndex <= kept.Index {
			continue
		}
		// The source may lack these pins, or have them with an earlier TTL.
		for _, name := range report.Pins.Retained {
			changes = append(changes, state.PinChange{Name: name})
		}
	}
	return buildPinLoss(kept.SealedAt, changes)
}

// describePastPinLoss ends the command with response, which describes a recovered root.
func (c *command) describePastPinLoss(response *cutlinev1.RecoverResponse) {
	respond := func(sealedAt int64) {
		response.PinLoss = buildPinLoss(sealedAt, c.survey.listSentPinChanges(sealedAt, c.survey.cluster.Root.GetEpoch()))
		c.done(response, nil)
	}
	lostAfter := response.Groups[0].LostAfter
	if lostAfter == 0 {
		respond(0)
		return
	}
	request := &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Number{Number: uint64(lostAfter)}}
	c.config.Root.GetCut(request, callTimeout, func(last *cutlinev1.Cut, err error) {
		if err != nil && cutlinev1.ConvertError(err).Code != cutlinev1.ErrorCode_ERROR_CODE_EXPIRED {
			c.done(nil, err)
			return
		}
		respond(last.GetSealedAt())
	})
}

// listSentPinChanges returns the changes that the survivors have sent before epoch, and that may follow sealedAt.
func (s *survey) listSentPinChanges(sealedAt int64, epoch directory.Epoch) (changes []state.PinChange) {
	for _, report := range s.reports {
		for _, sent := range report.Pins.Sent {
			if sent.RootEpoch < epoch && (sent.EndedAt == 0 || sent.EndedAt+clock.MaxRegionOffset >= sealedAt) {
				changes = append(changes, sent.PinChange)
			}
		}
	}
	return changes
}

// listAcknowledgedPinChanges returns the successful changes of the survivors that the root replica on source may lack.
func (s *survey) listAcknowledgedPinChanges(source directory.NodeID) (changes []state.AcknowledgedPinChange) {
	for _, node := range slices.Sorted(maps.Keys(s.reports)) {
		for _, sent := range s.reports[node].Pins.Sent {
			if sent.Acknowledged != nil && sent.Acknowledged.RootIndex > s.reports[source].Pins.Log.Index {
				changes = append(changes, *sent.Acknowledged)
			}
		}
	}
	return changes
}

func buildPinLoss(lostAfterTime int64, changes []state.PinChange) *cutlinev1.PinLoss {
	loss := &cutlinev1.PinLoss{LostAfterTime: lostAfterTime}
	for _, change := range changes {
		if change.IsSchedule {
			loss.Schedules = append(loss.Schedules, change.Name)
		} else {
			loss.Pins = append(loss.Pins, change.Name)
		}
	}
	slices.Sort(loss.Pins)
	slices.Sort(loss.Schedules)
	loss.Pins = slices.Compact(loss.Pins)
	loss.Schedules = slices.Compact(loss.Schedules)
	return loss
}
