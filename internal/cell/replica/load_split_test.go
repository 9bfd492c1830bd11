package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
)

func TestLoadSplitter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	formatKey := func(tenant, number int) []byte { return fmt.Appendf(nil, "t/%02d/%06d", tenant, number) }
	tenantGroups := keyspace.KeyGroups{Rules: []keyspace.GroupRule{{Prefix: []byte("t/"), Depth: 2}}}
	withHotKey := func(percent int) func(int) []byte {
		return func(int) []byte {
			if random.IntN(100) < percent {
				return formatKey(0, 0)
			}
			return formatKey(1+random.IntN(99), 0)
		}
	}
	for _, test := range []struct {
		name    string
		groups  keyspace.KeyGroups
		drawKey func(window int) []byte
		// The split key must lie in [lowest, highest]; nil expects no split.
		lowest, highest []byte
	}{
		{"uniform", keyspace.KeyGroups{}, func(int) []byte { return formatKey(random.IntN(100), 0) }, formatKey(40, 0), formatKey(60, 0)},
		{"one large tenant", keyspace.KeyGroups{}, func(int) []byte { return formatKey(7, random.IntN(1000)) }, formatKey(7, 400), formatKey(7, 600)},
		{"one key group", tenantGroups, func(int) []byte { return formatKey(7, random.IntN(1000)) }, nil, nil},
		{"two key groups", tenantGroups, func(int) []byte { return formatKey(7+random.IntN(3)/2, random.IntN(1000)) }, []byte("t/08/"), []byte("t/08/")},
		{"one sequence", keyspace.KeyGroups{}, func(window int) []byte { return formatKey(7, 1000*window+random.IntN(1000)) }, nil, nil},
		{"one hot key", keyspace.KeyGroups{}, withHotKey(90), nil, nil},
		{"a hot key and as much other load", keyspace.KeyGroups{}, withHotKey(60), formatKey(1, 0), formatKey(10, 0)},
		{"a moving hot spot", keyspace.KeyGroups{}, func(window int) []byte { return formatKey(window/3, random.IntN(1000)) }, nil, nil},
	} {
		var splitter loadSplitter
		var key []byte
		windowCount := 0
		for ; windowCount < 30 && key == nil; windowCount++ {
			samples := make([][]byte, 256)
			for index := range samples {
				samples[index] = test.drawKey(windowCount)
			}
			key = splitter.AddWindow(samples, keyspace.Range{}, test.groups)
		}
		if string(key) < string(test.lowest) || string(key) > string(test.highest) || key != nil && windowCount != confirmationCount+1 {
			t.Errorf("%s: the key after %d windows is %q, expected one from %q to %q", test.name, windowCount, key, test.lowest, test.highest)
		}
	}
}

func TestLoadSplitterKeepsSequenceWithItsDeletions(t *testing.T) {
	// A cursor advances by step keys in each window.
	type cursor struct {
		start, step int
		isCreating  bool
	}
	for name, test := range map[string]struct {
		cursors         []cursor
		isSplitExpected bool
	}{
		"a TTL":                      {[]cursor{{100_000, 1000, false}, {200_000, 1000, true}}, false},
		"descending keys with a TTL": {[]cursor{{100_000, -1000, true}, {200_000, -1000, false}}, false},
		"a queue with three consumers": {
			[]cursor{{0, 1000, false}, {50_000, 1000, false}, {100_000, 1000, false}, {200_000, 1000, true}}, false,
		},
		"two sequences":                  {[]cursor{{100_000, 1000, true}, {200_000, 1000, true}}, true},
		"a sequence and stationary load": {[]cursor{{100_000, 0, false}, {200_000, 1000, true}}, true},
	} {
		random := rand.New(rand.NewPCG(1, 0))
		var splitter loadSplitter
		var splitKey []byte
		for window := 0; window < 30 && splitKey == nil; window++ {
			samples := make([][]byte, maxSampleCount)
			for index := range samples {
				source := test.cursors[random.IntN(len(test.cursors))]
				samples[index] = fmt.Appendf(nil, "%06d", source.start+window*source.step+random.IntN(1000))
				if source.isCreating {
					splitter.addCreatedKey(samples[index])
				}
			}
			splitKey = splitter.AddWindow(samples, keyspace.Range{}, keyspace.KeyGroups{})
		}
		if (splitKey != nil) != test.isSplitExpected {
			t.Errorf("%s: the split key is %q; isSplitExpected is %t", name, splitKey, test.isSplitExpected)
		}
	}
}
