package lease

import "testing"

func TestFenceFollowsOrderInCellOfLock(t *testing.T) {
	newLoss := func(key string, revision int64) Arguments {
		return Arguments{Action: ActionInvalidateFence, Key: []byte(key), LockRevision: revision}
	}
	newReacquisition := func(key string, revision int64) Arguments {
		return Arguments{Action: ActionRestoreFence, Key: []byte(key), LockRevision: revision}
	}
	for name, test := range map[string]struct {
		actions []Arguments
		isValid bool
	}{
		"reacquisition":         {[]Arguments{newLoss("a", 1), newReacquisition("a", 2)}, true},
		"delayed loss":          {[]Arguments{newLoss("a", 1), newReacquisition("a", 3), newLoss("a", 2)}, true},
		"second loss":           {[]Arguments{newLoss("a", 1), newReacquisition("a", 2), newLoss("a", 3)}, false},
		"delayed reacquisition": {[]Arguments{newLoss("a", 1), newLoss("a", 3), newReacquisition("a", 2)}, false},
		"other lock":            {[]Arguments{newLoss("a", 1), newReacquisition("b", 2)}, false},
		"two lost locks":        {[]Arguments{newLoss("a", 1), newLoss("b", 2), newReacquisition("b", 3)}, false},
		"unknown lock":          {[]Arguments{newLoss("", 1), newReacquisition("a", 2)}, false},
	} {
		var stored Lease
		for _, action := range test.actions {
			stored.ApplyAction(&action)
			stored = Decode(stored.AppendEncoding(nil))
		}
		if stored.HasLostLock == test.isValid {
			t.Errorf("%s: HasLostLock is %v; expected %v", name, stored.HasLostLock, !test.isValid)
		}
	}
}
