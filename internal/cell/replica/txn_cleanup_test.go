package replica

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/twophase"
)

func TestLeaderLeavesIntentToSlowCoordinator(t *testing.T) {
	const commitDelay, tick = 1400 * time.Millisecond, 50 * time.Millisecond
	// Each delay counts from the commit. The cell advances its revision once a second.
	for timeoutMs, minDelay := range map[uint32]time.Duration{0: tick, 5000: 5*time.Second - commitDelay} {
		f, isSettling := newFixture(t), false
		f.replica.config.TxnCleanup = TxnCleanup{SettleIntent: func(*twophase.Intent, func()) { isSettling = true }}
		prepare := twophase.Prepare{HomeKey: []byte("a"), IsOnlyPrepare: true}
		prepare.Part, _ = (&cutlinev1.PutRequest{Key: []byte("key")}).BuildTxn().MarshalVT()
		step := f.newWrite(cutlinev1.OperationPrepare, "key", string(prepare.Encode()))
		step.TimeoutMs = timeoutMs
		calls := f.submitOperations(step)
		f.now += commitDelay
		f.applyEntries()
		f.checkCodes(succeeded, calls...)
		committedAt := f.now
		for !isSettling && f.now < committedAt+minDelay+2*time.Second {
			f.advanceTime(tick)
			f.applyEntries()
		}
		if delay := f.now - committedAt; !isSettling || delay < minDelay || delay == tick {
			t.Errorf("with a timeout of %d ms, isSettling is %v after %v; expected true after over %v", timeoutMs, isSettling, delay, minDelay)
		}
	}
}
