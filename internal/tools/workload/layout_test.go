package workload

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
)

func buildCells(t *testing.T, w *Workload, cellCount int) []directory.Cell {
	t.Helper()
	var regions []string
	var nodes []*cutlinev1.NodeIdentity
	for region := range w.RegionCount {
		regions = append(regions, GetRegionName(region))
		for zone := range 3 {
			name := fmt.Sprintf("%s-%d", regions[region], zone)
			nodes = append(nodes, &cutlinev1.NodeIdentity{Name: name, DiskId: name, Region: regions[region], Zone: name, PeerAddress: name + ":1", ClientAddress: name + ":2"})
		}
	}
	rules, splitKeys, err := w.BuildLayout(regions, cellCount)
	if err != nil {
		t.Fatal(err)
	}
	for index := range rules {
		rules[index].ReplicaCount = 3
	}
	built, err := placement.BuildDirectory("cluster", nodes, placement.Layout{Rules: rules, SplitKeys: splitKeys, Retention: w.Duration})
	if err != nil {
		t.Fatal(err)
	}
	return built.Cells
}

func TestLayoutHasTheRequestedCellCount(t *testing.T) {
	for _, testCase := range []struct {
		name                             string
		keyCount                         int64
		regionCount, cellCount, expected int
	}{
		{"control-plane", 900_000_000, 6, 96, 96},
		{"control-plane", 1, 6, 96, 96},
		{"control-plane", 1000, 6, 3, 25},
		{"control-plane", 1000, 12, 120, 120},
		{"control-plane", 1000, 1, 2, 2},
		{"write-only", 3, 1, 50, 50},
		{"write-only", 10_000_000, 1, 1, 1},
	} {
		w := loadWorkload(t, testCase.name)
		w.KeyCount, w.RegionCount = testCase.keyCount, testCase.regionCount
		cells, regionCellCounts := buildCells(t, w, testCase.cellCount), map[string]int{}
		for _, cell := range cells {
			regionCellCounts[cell.Region]++
		}
		if len(cells) != testCase.expected || regionCellCounts["r00"] > len(cells)/w.RegionCount+1 {
			t.Errorf("%+v gives %d cells: %v", testCase, len(cells), regionCellCounts)
		}
	}
}

func TestLayoutBalancesKeysInTheirHomeRegions(t *testing.T) {
	w := loadWorkload(t, "control-plane")
	w.KeyCount = 600_000
	cells := buildCells(t, w, 96)
	keyCounts := make([]int, len(cells))
	for _, keys := range newDataset(t, w).KeySets {
		for region := range w.RegionCount {
			for index := range keys.LoadedCount {
				key := keys.AppendKey(nil, region, index)
				cell := sort.Search(len(cells), func(cell int) bool { return bytes.Compare(cells[cell].Range.Start, key) > 0 }) - 1
				if keyCounts[cell]++; cells[cell].Region != GetRegionName(region) {
					t.Fatalf("key %q is in region %s", key, cells[cell].Region)
				}
			}
		}
	}
	// The mean is 6,250, but a cell cannot span classes.
	if largest := slices.Max(keyCounts); largest > 9000 {
		t.Errorf("the largest cell has %d keys: %v", largest, keyCounts)
	}
}
