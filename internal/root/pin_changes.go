package root

import (
	"slices"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	// maxSentPinChangeCount bounds the creations that a node remembers for a recovery of the root, and likewise the
	// deletions, of which each scan sends one. maxSentCutBytes bounds the cuts of those creations.
	maxSentPinChangeCount = 1024
	maxSentCutBytes       = 1 << 20
	sentCutTimeout        = 10 * time.Second
)

// SentPinChange is a change that a node has sent to the root, and that may have taken effect.
type SentPinChange struct {
	state.PinChange
	// RootEpoch is that of the directory of the node when it sent the change.
	RootEpoch directory.Epoch `json:"root_epoch,omitempty"`
	// EndedAt is the cluster time of the result, or 0 if the node had none.
	EndedAt int64 `json:"ended_at,omitempty"`
	// Acknowledged is nil if the outcome is unknown. Its value is immutable.
	Acknowledged *state.AcknowledgedPinChange `json:"acknowledged,omitempty"`

	isCreation bool
}

// sentPinChanges is in memory only, and holds the oldest change first.
type sentPinChanges struct {
	mutex   sync.Mutex
	changes []SentPinChange
}

// recordPinChange makes commit remember change, if that concerns a pin or a schedule and is not refused.
func (c *Client) recordPinChange(change *state.Change, commit *call) {
	changed, isFound := change.GetPinChange()
	if !isFound {
		return
	}
	sent, done := SentPinChange{PinChange: changed, RootEpoch: c.config.GetDirectory().Root.GetEpoch()}, commit.done
	sent.isCreation = change.CreatePin != nil || change.Retention != nil && change.Retention.CreateSchedule != nil
	commit.done = func(received *response, err *cutlinev1.Error) {
		if err == nil || err.Code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
			if now, isValid := c.config.Clock.GetClusterTime(); isValid {
				sent.EndedAt = now
			}
			if err == nil {
				sent.Acknowledged = describeAcknowledgedChange(change, &sent, received)
			}
			c.sentPinChanges.addChange(sent)
			c.fetchPinnedCut(sent.Acknowledged)
		}
		done(received, err)
	}
}

// describeAcknowledgedChange returns nil if received does not decode.
func describeAcknowledgedChange(change *state.Change, sent *SentPinChange, received *response) *state.AcknowledgedPinChange {
	described := &state.AcknowledgedPinChange{
		PinChange: sent.PinChange, ID: change.ID, RootIndex: received.rootIndex, EndedAt: sent.EndedAt,
	}
	if !sent.isCreation {
		return described
	}
	created, err := unmarshalMessage[cutlinev1.Pin](received.body)
	if err != nil {
		return nil
	}
	described.Pin = &state.Pin{
		Name: created.Name, CutNumber: created.Snapshot.GetCut(), AsOf: created.Snapshot.GetAsOf(),
		Keys: apimodel.ConvertRange(created.Range), ExpiresAt: created.ExpiresAt,
	}
	if change.CreatePin != nil {
		described.Name, described.Pin.Principal = created.Name, change.CreatePin.Principal
		return described
	}
	described.Schedule = new(change.Retention.CreateSchedule.Schedule)
	described.Name, described.Schedule.Name = created.Schedule, created.Schedule
	described.Pin.Principal = described.Schedule.Principal
	return described
}

// fetchPinnedCut adds the cut of a created pin to acknowledged, which may be nil, because a recovery may lose that cut too.
func (c *Client) fetchPinnedCut(acknowledged *state.AcknowledgedPinChange) {
	if acknowledged == nil || acknowledged.Pin == nil || acknowledged.Pin.CutNumber == 0 || !c.usesTree() {
		return
	}
	key, deadline := fetchKey{mode: fetchNumber, number: acknowledged.Pin.CutNumber}, c.config.Clock.GetElapsed()+sentCutTimeout
	c.config.TreeLoop.Post(func() {
		c.cuts.shareFetch(key, deadline, func(result fetchResult) {
			if result.err == nil {
				c.sentPinChanges.setCut(acknowledged, result.batch.getLast().AppendTo(nil, cut.Positions{}))
			}
		})
	})
}

func (s *sentPinChanges) addChange(sent SentPinChange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changes = append(s.changes, sent)
	count := 0
	for index := len(s.changes) - 1; index >= 0; index-- {
		if s.changes[index].isCreation == sent.isCreation {
			if count++; count > maxSentPinChangeCount {
				s.changes = slices.Delete(s.changes, index, index+1)
			}
		}
	}
}

// setCut sets the Cut of acknowledged, and drops the oldest cuts above maxSentCutBytes.
func (s *sentPinChanges) setCut(acknowledged *state.AcknowledgedPinChange, encoded []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	totalBytes := 0
	for index := len(s.changes) - 1; index >= 0; index-- {
		known := s.changes[index].Acknowledged
		if known == nil || known != acknowledged && known.Cut == nil {
			continue
		}
		updated := *known
		if known == acknowledged {
			updated.Cut = encoded
		}
		if totalBytes += len(updated.Cut); totalBytes > maxSentCutBytes {
			updated.Cut = nil
		}
		s.changes[index].Acknowledged = &updated
	}
}

// ListSentPinChanges returns the last changes of pins and schedules that this process has sent.
func (c *Client) ListSentPinChanges() []SentPinChange {
	c.sentPinChanges.mutex.Lock()
	defer c.sentPinChanges.mutex.Unlock()
	return slices.Clone(c.sentPinChanges.changes)
}

// PinLog tells which changes of pins and schedules a root replica is sure to have.
type PinLog struct {
	// Index is state.State.Index, and SealedAt the seal time of the latest cut.
	Index       uint64            `json:"index,omitempty"`
	SealedAt    int64             `json:"sealed_at,omitempty"`
	Uncommitted []state.PinChange `json:"uncommitted,omitempty"`
}

// InspectPins calls done, on any goroutine, with the PinLog of the local replica. That is zero if none is loaded.
func (s *Service) InspectPins(done func(PinLog)) {
	running := s.machine.Load()
	if running == nil {
		done(PinLog{})
		return
	}
	running.group.GetLoop().Post(func() {
		if running.isClosed {
			done(PinLog{})
			return
		}
		done(PinLog{
			Index: running.state.Index, SealedAt: running.state.Latest.SealedAt,
			Uncommitted: state.ListPinChanges(running.group.ListUncommitted()),
		})
	})
}
