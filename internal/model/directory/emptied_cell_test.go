package directory

import "testing"

func TestGetEmptiedThrough(t *testing.T) {
	recovered := Epoch(2).NewMembership(1)
	newLosses := func(epoch Epoch, after int64) *Losses {
		return &Losses{Epoch: epoch, Intervals: []LostInterval{{After: after, Through: 5}}}
	}
	for name, test := range map[string]struct {
		cell     Cell
		expected int64
	}{
		"no recovery":       {Cell{}, 0},
		"from a source":     {Cell{Membership: recovered, Losses: newLosses(2, 3)}, 0},
		"emptied":           {Cell{Membership: recovered, Losses: newLosses(2, 0)}, 5},
		"unreported losses": {Cell{Membership: recovered, Losses: newLosses(1, 3), Recovery: &Recovery{LostThrough: 9}}, 9},
		"emptied earlier":   {Cell{Membership: recovered, Losses: newLosses(1, 0), Recovery: &Recovery{SourceCell: 2, LostThrough: 9}}, 5},
	} {
		if actual := test.cell.GetEmptiedThrough(); actual != test.expected {
			t.Errorf("%s: the result is %d; expected %d", name, actual, test.expected)
		}
	}
}
