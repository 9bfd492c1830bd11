package bulk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/muralto/cutline/client"
)

// buildSample samples rowCount rows of 64 KiB in chunks of 64 rows, and returns their sorted keys too.
func buildSample(rowCount int, formatKey func(index int) string) (sample *keySample, keys []string) {
	sample = new(keySample)
	var sampler rowSampler
	value := make([]byte, 64<<10)
	for index := range rowCount {
		keys = append(keys, formatKey(index))
		if sampler.addRow([]byte(keys[index]), value); index%64 == 63 {
			sample.addKeys(sampler.keys)
			sampler = rowSampler{}
		}
	}
	slices.Sort(keys)
	slices.Sort(sample.keys)
	return sample, keys
}

func TestSplitKeysDivideRowsEvenlyBetweenKeyGroups(t *testing.T) {
	const rowsPerCell = targetCellBytes / (64 << 10)
	random := rand.New(rand.NewPCG(1, 2))
	for name, formatKey := range map[string]func(int) string{
		"sorted":   func(index int) string { return fmt.Sprintf("vm/%07d/disk-%d", index/4, index%4) },
		"shuffled": func(index int) string { return fmt.Sprintf("vm/%07d/disk-%d", random.IntN(1e7), index%4) },
	} {
		// The larger load makes the sample drop keys.
		for _, cellCount := range []int{5, 300} {
			sample, keys := buildSample(cellCount*rowsPerCell, formatKey)
			splitKeys := sample.chooseSplitKeys(client.Range{})
			if len(sample.keys) >= maxSampleCount || len(splitKeys) < cellCount-2 || len(splitKeys) > cellCount {
				t.Fatalf("%s: %d samples gave %d split keys; expected about %d", name, len(sample.keys), len(splitKeys), cellCount-1)
			}
			previousIndex := 0
			for _, key := range splitKeys {
				index := sort.SearchStrings(keys, key)
				if rowCount := index - previousIndex; rowCount < rowsPerCell/2 || rowCount > 2*rowsPerCell || strings.Count(key, "/") > 1 {
					t.Fatalf("%s: split key %q follows %d rows; expected about %d, and a key outside the groups", name, key, rowCount, rowsPerCell)
				}
				previousIndex = index
			}
		}
	}
}

func TestSmallAndIndivisibleLoadsSplitNoCell(t *testing.T) {
	formatKey := func(index int) string { return fmt.Sprintf("%05d", index) }
	sample, _ := buildSample(10_000, formatKey)
	if keys := sample.chooseSplitKeys(client.Between(formatKey(3000), formatKey(5000))); len(keys) > 0 {
		t.Errorf("a cell that receives 125 MiB has the split keys %q", keys)
	}
	sample, _ = buildSample(10_000, func(index int) string { return strings.Repeat("k", maxSampledKeyBytes) + formatKey(index) })
	if keys := sample.chooseSplitKeys(client.Range{}); len(keys) > 0 {
		t.Errorf("equal samples gave the split keys %q", keys)
	}
}
