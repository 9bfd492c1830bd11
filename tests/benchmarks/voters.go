package main

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const spanningPrefix = "policy/"

// spanningRegions starts with the region that leads spanningPrefix and the root.
var spanningRegions = []string{"r00", "r01", "r02"}

// newVoterScenario times writes to replicaCount voters in three regions, and then destroys the leading region.
func newVoterScenario(replicaCount uint32) scenario {
	return func(ctx context.Context, e *environment) (string, error) {
		e.configureCluster = func(config *devcluster.Config) { config.RegionCount = len(spanningRegions) }
		e.maxNodeCount = len(spanningRegions) * nodeCount
		if err := e.startCluster(ctx, provision.Plan{}); err != nil {
			return "", err
		}
		if err := e.spreadVoters(ctx, replicaCount); err != nil {
			return "", err
		}
		var stores []*client.Client
		for _, region := range spanningRegions {
			store, err := client.New(client.Config{Endpoints: e.cluster.ListEndpoints(region)})
			if err != nil {
				return "", err
			}
			defer store.Close() //nolint:errcheck // no request is in flight
			stores = append(stores, store)
		}
		// A write to a cell of r01 crosses the same link once, and so shows what the distance alone costs.
		for _, prefix := range []string{spanningPrefix, "r01/"} {
			if err := e.timePuts(ctx, stores[0], prefix); err != nil {
				return "", err
			}
		}
		return e.measureRegionLoss(ctx, stores[1:])
	}
}

func (e *environment) timePuts(ctx context.Context, store *client.Client, prefix string) error {
	value := buildValue(e.valueBytes)
	putKey := func(ctx context.Context, index int) error {
		_, err := store.Put(ctx, fmt.Sprint(prefix, "row/", int64(index)%e.keyCount), value)
		return err
	}
	for _, callerCount := range []int{1, 10_000} {
		// The callers start at once, and the window of the client has yet to grow.
		if _, err := runCallers(ctx, callerCount, math.MaxInt, time.Second, putKey); err != nil {
			return err
		}
		name := fmt.Sprint(prefix, "client-", callerCount)
		if _, err := e.timeCalls(ctx, name, callerCount, math.MaxInt, putKey); err != nil {
			return err
		}
	}
	return nil
}

// spreadVoters returns once the cells of spanningPrefix have their voters and their preferred leaders.
func (e *environment) spreadVoters(ctx context.Context, replicaCount uint32) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	settings := client.RuleSettings{VoterRegions: &spanningRegions, ReplicaCount: &replicaCount}
	if _, err := e.client.SetRule(ctx, spanningPrefix, settings); err != nil {
		return err
	}
	isMisplaced := func(cell *cutlinev1.CellStatus) bool { return cell.Misplaced }
	for {
		if err := e.waitForPreferredLeaders(ctx); err != nil || !slices.ContainsFunc(e.status.Cells, isMisplaced) {
			return err
		}
	}
}

// measureRegionLoss destroys the leading region while callers in the other regions increment their own counters.
// Each result shows whether an earlier increment was lost or repeated.
func (e *environment) measureRegionLoss(ctx context.Context, stores []*client.Client) (string, error) {
	const callerCount, timeBeforeLoss, timeAfterLoss = 2000, 2 * time.Second, 5 * time.Second
	lossAt := time.Now().Add(timeBeforeLoss)
	longestWrites := make([]time.Duration, callerCount)
	var callers errgroup.Group
	for index := range callerCount {
		callers.Go(func() error {
			key := fmt.Sprint(spanningPrefix, "counter/", index)
			for expected := int64(1); time.Since(lossAt) < timeAfterLoss; expected++ {
				start := time.Now()
				if value, _, err := stores[index%len(stores)].Increment(ctx, key, 1); err != nil || value != expected {
					return fmt.Errorf("increment %d of %q returned %d (error %w)", expected, key, value, err)
				}
				longestWrites[index] = max(longestWrites[index], time.Since(start))
			}
			return nil
		})
	}
	callers.Go(func() error {
		sleepUntil(ctx, lossAt)
		// Unlike a kill alone, a lost region closes no connection.
		lost := e.cluster.ListNodes()[:nodeCount]
		if err := applyToNodes(lost, e.cluster.PauseNode); err != nil {
			return err
		}
		sleepUntil(ctx, lossAt.Add(timeAfterLoss))
		for _, node := range lost {
			e.removedNodes = append(e.removedNodes, node.Name)
		}
		return applyToNodes(lost, e.cluster.KillNode)
	})
	if err := callers.Wait(); err != nil {
		return "", err
	}
	return fmt.Sprintf("longest_write_s=%.2f", slices.Max(longestWrites).Seconds()), nil
}
