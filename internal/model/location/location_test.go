package location

import "testing"

func TestOnlyNewSpellingsConflict(t *testing.T) {
	for _, testCase := range []struct {
		region, zone string
		isConflict   bool
	}{
		{"eu", "süd a", false}, {"eu", "b", false}, {"eu", "süd-a", false}, {"us", "SÜD A", false},
		{"eu", "SÜD A", true}, {"eu", "süd a ", true}, {"eu", "süda", true}, {"eu", "\tsüd a\r", true},
		{"eu", "süd\u00a0a", true}, {"eu", "\ufeffsüd a\u200b", true}, {"eu", "su\u0308d a", true},
		{"EU", "b", true}, {"eu ", "süd a", true},
	} {
		var locations Set
		if err := locations.AddZone("eu", "süd a"); err != nil {
			t.Fatal(err)
		}
		if err := locations.AddZone(testCase.region, testCase.zone); (err != nil) != testCase.isConflict {
			t.Errorf("%+v has the error %v", testCase, err)
		}
		// A cluster that already has both spellings must be able to replace its nodes.
		if err := locations.AddZone(testCase.region, testCase.zone); err != nil {
			t.Errorf("the repetition of %+v has the error %v", testCase, err)
		}
	}
}
