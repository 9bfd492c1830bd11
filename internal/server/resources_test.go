package server

import "testing"

func TestRetentionShrinksOnlyOnRequest(t *testing.T) {
	for _, expected := range []bool{false, true} {
		budgets, err := getBudgets(Options{DataDirectory: t.TempDir(), MayShrinkRetention: expected})
		if err != nil || budgets.MayShrinkRetention != expected {
			t.Errorf("getBudgets returned %+v and error %v; expected MayShrinkRetention %t", budgets, err, expected)
		}
	}
}
