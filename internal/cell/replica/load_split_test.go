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
