package main

import "testing"

func TestOnlyPutInLostIntervalMayBeRenumberedToItsEnd(t *testing.T) {
	const after, through = 10_000_000, 20_000_000
	versions := map[string][]Version{"committed": {{Value: 1, Revision: after}}, "kept": {{Value: 1, Revision: after + 1}}}
	c := &EtcdChecker{CallChecker: new(CallChecker), intervals: make([]LostInterval, 1)}
	c.versionsByKey, c.intervals[0].After, c.intervals[0].Through = versions, after, through
	for _, test := range []struct {
		key              string
		former, revision int64
		isPermitted      bool
	}{
		{"kept", 3, through + 1, true},
		{"committed", after + 1, through + 1, true},
		{"committed", 3, through + 1, false},
		{"absent", 3, through + 1, false},
		{"kept", 3, through, false},
		{"kept", 3, 2 * through, false},
		{"kept", through + 1, through + 2, false},
	} {
		if c.isRenumbering(etcdValue{test.key, 1}, test.former, test.revision) != test.isPermitted {
			t.Errorf("isRenumbering has the other result for %+v", test)
		}
	}
}
