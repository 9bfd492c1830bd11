package multiraft

import (
	"slices"
	"testing"
)

// The leader, replica 2, answers no probe. Follower 3 has no sample, so its replies confirm nothing.
func TestLateReadMovesOnlyToPromptVoter(t *testing.T) {
	for _, isFollowerPrompt := range []bool{false, true} {
		s := newReadScript(formatSamples)
		s.runTurn(t, "publish leader=2 voters=(1,2,3) sample=5", "apply index=5", "read name=get reroutable")
		for range 4 * tickInterval / stepDuration {
			if isFollowerPrompt {
				s.runTurn(t, "reply from=3")
			} else {
				s.runTurn(t)
			}
		}
		if hasMoved := slices.Contains(s.events, "get finished with error "+ErrLate.Error()); hasMoved != isFollowerPrompt {
			t.Errorf("with isFollowerPrompt=%t, the read has hasMoved=%t", isFollowerPrompt, hasMoved)
		}
	}
}
