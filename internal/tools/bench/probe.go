package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	maxProbedPosition = 1 << 40
	// Each first-round probe is 1/probeDensity beyond the previous one.
	probeDensity = 64
)

// findIntervals returns the positions at which probe finds a key, without reading
// them all. It probes a geometric sequence, then bisects between neighbors that
// differ. It misses an interval or a gap that lies between two neighbors.
func findIntervals(probe func(positions []uint64) (isPresent []bool, err error)) ([]interval, error) {
	var next, probed []uint64
	for position := uint64(0); position < maxProbedPosition; position += 1 + position/probeDensity {
		next = append(next, position)
	}
	isPresent := map[uint64]bool{}
	for len(next) > 0 {
		answers, err := probe(next)
		if err != nil {
			return nil, err
		}
		for index, position := range next {
			isPresent[position] = answers[index]
		}
		next, probed = nil, slices.Sorted(maps.Keys(isPresent))
		for index, high := range probed[1:] {
			if low := probed[index]; isPresent[low] != isPresent[high] && high-low > 1 {
				next = append(next, (low+high)/2)
			}
		}
	}
	var intervals []interval
	for index, position := range probed {
		if !isPresent[position] {
			continue
		}
		if index == 0 || !isPresent[probed[index-1]] {
			intervals = append(intervals, interval{start: position})
		}
		intervals[len(intervals)-1].end = position + 1
	}
	return intervals, nil
}

// probeKeys reports which of the indexes of keys are present in the region of g.
func (g *generator) probeKeys(ctx context.Context, connection Connection, keys *workload.KeySet, indexes []uint64) ([]bool, error) {
	isPresent := make([]bool, len(indexes))
	err := executeAll(ctx, connection, uint64(len(indexes)),
		func(number uint64) *cutlinev1.Operation {
			return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: keys.AppendKey(nil, g.region, indexes[number])}
		},
		func(number uint64, result *cutlinev1.Result) { isPresent[number] = result.Row != nil })
	return isPresent, err
}

// inspectClass checks that a skipped load has happened, and resumes the transient
// queue where earlier runs left it.
func (g *generator) inspectClass(ctx context.Context, class *classState) error {
	keys, skipsLoad := class.keys, g.run.options.SkipLoad
	if skipsLoad {
		indexes := []uint64{0, keys.StableCount / 2, keys.StableCount - 1}
		isPresent, err := g.probeKeys(ctx, g.connections[0], keys, indexes)
		if err != nil {
			return err
		}
		if absent := slices.Index(isPresent, false); absent >= 0 {
			return fmt.Errorf("stable key %q is absent; --skip-load requires a complete load with the same workload, --seed, --keys and --regions",
				keys.AppendKey(nil, g.region, indexes[absent]))
		}
	}
	if keys.Mix[workload.Insert] == 0 && keys.Mix[workload.Delete] == 0 {
		return nil
	}
	intervals, err := findIntervals(func(positions []uint64) ([]bool, error) {
		indexes := make([]uint64, len(positions))
		for number, position := range positions {
			indexes[number] = class.queue.getIndex(position)
		}
		return g.probeKeys(ctx, g.connections[0], keys, indexes)
	})
	if err == nil {
		class.queue.restoreIntervals(intervals, !skipsLoad)
	}
	return err
}
