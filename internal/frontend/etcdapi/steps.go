package etcdapi

import (
	"time"

	"github.com/muralto/cutline/internal/cell/namespace"
)

// stepRetryDelay separates a failed run of steps from the next one.
const stepRetryDelay = 100 * time.Millisecond

// executeSteps completes the pending write of the namespace, or frees the memory of its compacted events. It reports whether
// nothing remains. After a failure, a later call or the leader of the cell starts the steps again.
func (c *call) executeSteps() (isComplete bool) {
	for {
		response, _, err := c.sendRequest(c.ctx, &namespace.Request{Kind: namespace.KindPurge})
		if err != nil {
			return false
		}
		c.service.announceRevision(c.selected.ID, response.Revision)
		if !response.HasMore {
			return true
		}
	}
}

// startSteps runs executeSteps in the background, at most once at a time for each namespace. The result is closed at its end.
func (c *call) startSteps() <-chan struct{} {
	s := c.service
	done := make(chan struct{})
	if running, isRunning := s.steps.LoadOrStore(c.selected.ID, done); isRunning {
		return running.(chan struct{})
	}
	background := c.detachCall(s.stopping)
	go func() {
		defer close(done)
		defer s.steps.Delete(background.selected.ID)
		if !background.executeSteps() {
			time.Sleep(stepRetryDelay)
		}
	}()
	return done
}

// awaitRevision waits for the steps of the pending write, which has revision. It returns false if the call ends first, or
// cannot read the namespace.
func (c *call) awaitRevision(revision int64) bool {
	for {
		select {
		case <-c.startSteps():
		case <-time.After(stepRetryDelay): // The steps may have gone on to a later write.
		case <-c.ctx.Done():
			return false
		}
		described, _, err := c.sendRequest(c.ctx, &namespace.Request{Kind: namespace.KindDescribe})
		if err != nil || described.Revision >= revision {
			return err == nil
		}
	}
}
