package workload

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	maxCellCount = 1 << 16
	// A class is sampled in each region with the larger of these sizes.
	minSampleCount = 8192
	samplesPerCell = 32
)

// sample is a key that stands for weight keys of the initial key set.
type sample struct {
	key    []byte
	weight float64
}

// segment is a maximal key range in one region. It becomes cellCount cells.
type segment struct {
	start     []byte
	region    string
	samples   []sample
	weight    float64
	cellCount int
}

// BuildLayout derives placement from the templates and the initial key set.
// regions[i] is the cluster's name for workload region i; keys outside the classes
// live in regions[0].
//
// The rules need a cell boundary wherever the region changes. With splitKeys, which
// are sorted, there are exactly cellCount cells, unless the rules alone need more.
// Regions get equal numbers of cells, and the cells of a region about equal numbers
// of keys.
func (w *Workload) BuildLayout(regions []string, cellCount int) (rules []directory.Rule, splitKeys [][]byte, err error) {
	dataset, err := NewDataset(w)
	if err != nil {
		return nil, nil, err
	}
	if len(regions) < w.RegionCount {
		return nil, nil, fmt.Errorf("the workload has %d regions, but the cluster has only %d", w.RegionCount, len(regions))
	}
	if cellCount < 0 || cellCount > maxCellCount {
		return nil, nil, fmt.Errorf("cell count is %d; it must be from 0 to %d", cellCount, maxCellCount)
	}
	regions = regions[:w.RegionCount]
	rules = []directory.Rule{{Region: regions[0]}}
	for _, keys := range dataset.KeySets {
		for region, name := range regions {
			rules = append(rules, directory.Rule{Prefix: keys.appendRegionPrefix(nil, region), Region: name})
		}
	}
	slices.SortFunc(rules, func(left, right directory.Rule) int { return bytes.Compare(left.Prefix, right.Prefix) })
	segments := listSegments(rules)
	addSamples(segments, dataset, uint64(cellCount/len(regions)+1))
	allocateCells(segments, cellCount)
	for _, segment := range segments {
		splitKeys = segment.appendSplitKeys(splitKeys)
	}
	return rules, splitKeys, nil
}

// listSegments expects sorted rules. Only the first, with the empty prefix, may
// overlap others.
func listSegments(rules []directory.Rule) []*segment {
	var segments []*segment
	addBoundary := func(start []byte, region string) {
		if len(segments) == 0 || segments[len(segments)-1].region != region {
			segments = append(segments, &segment{start: start, region: region, cellCount: 1})
		}
	}
	for index, rule := range rules {
		addBoundary(rule.Prefix, rule.Region)
		end := keyspace.NewPrefixRange(rule.Prefix).End
		if index > 0 && (index == len(rules)-1 || !bytes.Equal(end, rules[index+1].Prefix)) {
			addBoundary(end, rules[0].Region)
		}
	}
	return segments
}

// addSamples gives each segment its sorted samples. A class with fewer keys than
// cellsPerRegion is extended with the keys that inserts will create.
func addSamples(segments []*segment, dataset *Dataset, cellsPerRegion uint64) {
	for _, keys := range dataset.KeySets {
		indexCount := max(keys.LoadedCount, cellsPerRegion)
		sampleCount := min(indexCount, max(minSampleCount, samplesPerCell*cellsPerRegion))
		weight := float64(keys.LoadedCount) / float64(sampleCount)
		for region := range dataset.RegionCount {
			prefix := keys.appendRegionPrefix(nil, region)
			owner := segments[sort.Search(len(segments), func(index int) bool { return bytes.Compare(segments[index].start, prefix) > 0 })-1]
			owner.weight += float64(keys.LoadedCount)
			for number := range sampleCount {
				key := keys.AppendKey(make([]byte, 0, keys.keyBytes), region, number*indexCount/sampleCount)
				owner.samples = append(owner.samples, sample{key: key, weight: weight})
			}
		}
	}
	for _, segment := range segments {
		slices.SortFunc(segment.samples, func(left, right sample) int { return bytes.Compare(left.key, right.key) })
	}
}

// allocateCells gives each further cell to the region with the fewest cells, and
// there to the segment with the most keys per cell.
func allocateCells(segments []*segment, cellCount int) {
	regionCellCounts := map[string]int{}
	for _, segment := range segments {
		regionCellCounts[segment.region]++
	}
	isPreferred := func(left, right *segment) bool {
		if difference := regionCellCounts[left.region] - regionCellCounts[right.region]; difference != 0 {
			return difference < 0
		}
		return left.weight/float64(left.cellCount) > right.weight/float64(right.cellCount)
	}
	for range cellCount - len(segments) {
		var best *segment
		for _, candidate := range segments {
			if candidate.cellCount < len(candidate.samples) && (best == nil || isPreferred(candidate, best)) {
				best = candidate
			}
		}
		best.cellCount++ // addSamples provides more samples than cellCount.
		regionCellCounts[best.region]++
	}
}

// appendSplitKeys appends cellCount-1 distinct quantiles of the samples.
func (s *segment) appendSplitKeys(splitKeys [][]byte) [][]byte {
	var index int
	var weightBefore float64
	for cell := 1; cell < s.cellCount; cell++ {
		target, lastIndex := s.weight*float64(cell)/float64(s.cellCount), len(s.samples)-(s.cellCount-cell)
		for isFirst := true; isFirst || (weightBefore < target && index < lastIndex); isFirst = false {
			weightBefore += s.samples[index].weight
			index++
		}
		splitKeys = append(splitKeys, s.samples[index].key)
	}
	return splitKeys
}

// BuildClusterLayout is BuildLayout for all of regions, whatever the RegionCount of w.
func (w *Workload) BuildClusterLayout(regions []string, cellCount int) ([]directory.Rule, [][]byte, error) {
	adjusted := *w
	adjusted.RegionCount = len(regions)
	return adjusted.BuildLayout(regions, cellCount)
}
