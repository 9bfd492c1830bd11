package recorder

import (
	"testing"

	"github.com/muralto/cutline/internal/tools/checker"
)

func TestSnapshotIsLostOnlyIfAllReplicasAgree(t *testing.T) {
	reads := map[string]*checker.SnapshotRead{
		"intact":  {Outcome: checker.OutcomeOK},
		"lost":    {Outcome: checker.OutcomeExpired, Error: "the position is in a lost interval"},
		"expired": {Outcome: checker.OutcomeExpired, Error: "the position is below the floor"},
	}
	for _, test := range []struct {
		replicas         []string
		isLost, isFailed bool
	}{
		{[]string{"intact", "intact", "intact"}, false, false},
		{[]string{"lost", "lost", "lost"}, true, true},
		{[]string{"lost", "lost", "intact"}, false, true},
		{[]string{"lost", "expired", "lost"}, false, true},
		{[]string{"intact", "lost", "lost"}, false, true},
	} {
		isLost, err := scanOnReplicas(test.replicas, func(replica string) *checker.SnapshotRead { return reads[replica] })
		if isLost != test.isLost || (err != nil) != test.isFailed {
			t.Errorf("the replicas %q yield isLost %v and error %v", test.replicas, isLost, err)
		}
	}
}
