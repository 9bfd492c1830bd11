package lease

import "testing"

func TestVerificationFromBeforeRevocationIsDiscarded(t *testing.T) {
	for _, action := range []Action{ActionRevokeTokens, ActionInvalidateFence} {
		var stored Lease
		stored.ApplyTracking(&Arguments{TracksLocks: true, HasUntrackedKey: true}, 1, 2)
		verification := Arguments{TracksLocks: true, TokenRevision: 3, IsTokenVerified: true, VerificationEpoch: stored.VerificationEpoch}
		stored.ApplyAction(&Arguments{Action: action, Key: []byte("lock"), LockRevision: 4})
		stored = Decode(stored.AppendEncoding(nil))
		stored.ApplyTracking(&verification, 1, 5)
		if status := stored.ClassifyToken(Token{Revision: 3}); status != TokenUnverified {
			t.Errorf("action %d: a delayed verification gives the token the status %d; expected TokenUnverified", action, status)
		}
	}
}
