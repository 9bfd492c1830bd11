package recorder

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/checker"
)

// moveState belongs to the client that moves keys, and then to Finish.
type moveState struct {
	attemptCount, confirmedCount int
	// prefixes may have a rule of this run.
	prefixes []string
}

// runMoveStep waits until the next move is due. It then gives the keys of the run in one cell
// another region, which splits them off and moves them. Every second move spreads their voters, if there are enough
// regions.
func (w *worker) runMoveStep(ctx context.Context) checker.Outcome {
	moves := &w.moves
	if moves.confirmedCount >= w.config.MoveCount || time.Since(w.startTime) < time.Duration(moves.attemptCount+1)*w.config.MoveInterval {
		sleepWithContext(ctx, burstInterval)
		return checker.OutcomeOK
	}
	moves.attemptCount++
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	cell := chooseElement(w.random, w.cells)
	regions := slices.DeleteFunc(slices.Sorted(maps.Keys(w.endpointsByRegion)), func(region string) bool { return region == cell.region })
	moves.prefixes = append(moves.prefixes, cell.prefix)
	w.random.Shuffle(len(regions), func(left, right int) { regions[left], regions[right] = regions[right], regions[left] })
	settings := client.RuleSettings{Region: &regions[0]}
	if moves.attemptCount%2 == 0 && len(regions) >= 2 {
		settings.VoterRegions = &[]string{regions[0], cell.region, regions[1]}
	}
	_, err := w.client.SetRule(ctx, cell.prefix, settings)
	if err == nil {
		moves.confirmedCount++
	}
	return checker.ClassifyError(err)
}

// GetMoveCount returns the number of confirmed changes of region. It must follow Finish.
func (r *Recorder) GetMoveCount() int { return r.moves.confirmedCount }

// deleteMoveRules lets the moved keys return to their regions. A rule that remains affects only keys of the run.
func (w *worker) deleteMoveRules(ctx context.Context) {
	for _, prefix := range w.moves.prefixes {
		_ = w.client.DeleteRule(ctx, prefix)
	}
}

// listEndpoints returns the endpoints of region in the last status, so that nodes that join get clients too.
func (r *Recorder) listEndpoints(region string) []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var endpoints []string
	for _, node := range r.status.Nodes {
		if node.Region == region && !slices.Contains(endpoints, node.Endpoint) {
			endpoints = append(endpoints, node.Endpoint)
		}
	}
	if len(endpoints) == 0 {
		return slices.Clone(r.endpointsByRegion[region])
	}
	return endpoints
}
