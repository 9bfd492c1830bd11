package freshness

import (
	"testing"
	"time"
)

func TestMaxAgeCoversSlowAndSteppedClocks(t *testing.T) {
	const measured = 900 * time.Millisecond
	for name, now := range map[string]Instant{
		"both slewed":         {Elapsed: measured, WallTime: measured.Microseconds()},
		"suspended":           {WallTime: measured.Microseconds()},
		"wall clock set back": {Elapsed: measured, WallTime: -time.Hour.Microseconds()},
	} {
		if age := (Instant{}).GetMaxAge(now); age != time.Second {
			t.Errorf("%s: the age is %v; expected 1s", name, age)
		}
	}
}

func TestLaggingCopyKeepsReachingProofs(t *testing.T) {
	const lag = 3 * maxProofCount
	var proofs Proofs
	for revision := int64(1); revision < 20*lag; revision++ {
		proof := Proof{StartedAt: Instant{Elapsed: time.Duration(revision)}, Revision: revision}
		proofs = proofs.AddProof(proof, revision-lag)
		reached := proofs.FindNewestApplied(revision - lag)
		if len(proofs) > maxProofCount || revision > lag && (reached == nil || reached.Revision < revision-2*lag) {
			t.Fatalf("at revision %d, the copy has reached %+v of %d proofs", revision, reached, len(proofs))
		}
	}
}
