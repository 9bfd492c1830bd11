package root

import (
	"slices"
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/state"
)

// maxSentPinChangeCount bounds the changes that a node remembers for a recovery of the root.
const maxSentPinChangeCount = 1024

// SentPinChange is a change that a node has sent to the root, and that may have taken effect.
type SentPinChange struct {
	state.PinChange
	// RootEpoch is that of the directory of the node when it sent the change.
	RootEpoch directory.Epoch `json:"root_epoch,omitempty"`
	// EndedAt is the cluster time of the result, or 0 if the node had none.
	EndedAt int64 `json:"ended_at,omitempty"`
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
	commit.done = func(received *response, err *cutlinev1.Error) {
		if err == nil || err.Code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
			if now, isValid := c.config.Clock.GetClusterTime(); isValid {
				sent.EndedAt = now
			}
			c.sentPinChanges.addChange(sent)
		}
		done(received, err)
	}
}

func (s *sentPinChanges) addChange(sent SentPinChange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changes = append(s.changes[max(0, len(s.changes)+1-maxSentPinChangeCount):], sent)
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
