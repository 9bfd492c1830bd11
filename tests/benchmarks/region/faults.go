//go:build linux

package main

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/muralto/cutline/internal/tools/testbed"
)

const (
	// The first stall begins stallOffset after the fault, so that it lies within the measured time.
	stallOffset, stallPeriod = 250 * time.Millisecond, 1500 * time.Millisecond
)

var stallDurations = []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond}

// fault begins when it is called, and is undone when ctx ends.
type fault func(ctx context.Context) error

// stall is a time in which one node is stopped. Its start is relative to the start of the fault.
type stall struct{ start, duration time.Duration }

func getStall(stallIndex int) stall {
	return stall{stallOffset + time.Duration(stallIndex)*stallPeriod, stallDurations[stallIndex%len(stallDurations)]}
}

// sumStalledTime returns the time from start to end in which a node is stalled. Both are relative to the start of the fault.
func sumStalledTime(start, end time.Duration) (total time.Duration) {
	for stallIndex := 0; getStall(stallIndex).start < end; stallIndex++ {
		current := getStall(stallIndex)
		total += max(0, min(current.start+current.duration, end)-max(current.start, start))
	}
	return total
}

// stallNodes takes the nodes in turn, so that an earlier stall does not predict the next.
func (r *region) stallNodes(ctx context.Context) error {
	startedAt := time.Now()
	for stallIndex := 0; sleepUntil(ctx, startedAt.Add(getStall(stallIndex).start)); stallIndex++ {
		current := getStall(stallIndex)
		if err := r.stopNodeUntil(ctx, stallIndex%len(r.nodes), startedAt.Add(current.start+current.duration)); err != nil {
			return err
		}
	}
	return nil
}

func (r *region) stopNodeUntil(ctx context.Context, nodeIndex int, resumeAt time.Time) error {
	pauseErr := r.cluster.PauseNode(r.nodes[nodeIndex].Name)
	sleepUntil(ctx, resumeAt)
	return errors.Join(pauseErr, r.cluster.ResumeNode(r.nodes[nodeIndex].Name))
}

func (r *region) newPeriodicStop(nodeIndex int, stopDuration, period time.Duration) fault {
	return func(ctx context.Context) error {
		for stopAt := time.Now(); sleepUntil(ctx, stopAt); stopAt = stopAt.Add(period) {
			if err := r.stopNodeUntil(ctx, nodeIndex, stopAt.Add(stopDuration)); err != nil {
				return err
			}
		}
		return nil
	}
}

// newRandomStops draws the same stops in each run. Their durations are uniform on a logarithmic scale.
func (r *region) newRandomStops(nodeIndex int, meanInterval time.Duration) fault {
	const minDuration, durationRange = 20 * time.Millisecond, 10
	return func(ctx context.Context) error {
		random := rand.New(rand.NewPCG(1, uint64(nodeIndex)))
		for sleepUntil(ctx, time.Now().Add(time.Duration(random.ExpFloat64()*float64(meanInterval)))) {
			duration := time.Duration(float64(minDuration) * math.Pow(durationRange, random.Float64()))
			if err := r.stopNodeUntil(ctx, nodeIndex, time.Now().Add(duration)); err != nil {
				return err
			}
		}
		return nil
	}
}

// newDelayedStop stops a node from delay after the start of the fault until the deadline of the fault.
func (r *region) newDelayedStop(nodeIndex int, delay time.Duration) fault {
	return func(ctx context.Context) error {
		if !sleepUntil(ctx, time.Now().Add(delay)) {
			return nil
		}
		faultEnd, _ := ctx.Deadline()
		return r.stopNodeUntil(ctx, nodeIndex, faultEnd)
	}
}

// newKill returns a fault that is not undone.
func (r *region) newKill(nodeIndex int) fault {
	return func(context.Context) error {
		r.isKilled[nodeIndex] = true
		return r.cluster.KillNode(r.nodes[nodeIndex].Name)
	}
}

func newLimitFault(applyLimit func() (*testbed.Limit, error)) fault {
	return func(ctx context.Context) error {
		limit, err := applyLimit()
		if err != nil {
			return err
		}
		<-ctx.Done()
		return limit.Lift()
	}
}

func (r *region) newCPUShortage(nodeIndex int, share float64) fault {
	return newLimitFault(func() (*testbed.Limit, error) {
		return testbed.LimitCPU(r.nodes[nodeIndex].PID, share*r.layout.nodeCores)
	})
}

func (r *region) newGeneratorShortage(share float64) fault {
	return newLimitFault(func() (*testbed.Limit, error) {
		return testbed.LimitCPU(r.generatorProcessIDs[0], share*r.layout.generatorCores)
	})
}

// newSlowDisk limits a disk to share of its rate during the warm-up, so that the fault scales with the load.
func (r *region) newSlowDisk(nodeIndex int, share float64) fault {
	return newLimitFault(func() (*testbed.Limit, error) {
		return r.disks[nodeIndex].LimitWrites(r.nodes[nodeIndex].PID, int64(share*r.diskRates[nodeIndex]))
	})
}

// newNodeImpairment applies to the links from a node to all other nodes and to the generators.
func (r *region) newNodeImpairment(nodeIndex int, impairment testbed.Impairment) fault {
	return r.newImpairment(nodeIndex, r.network.ListHosts(), impairment)
}

func (r *region) newLinkImpairment(firstIndex, secondIndex int, impairment testbed.Impairment) fault {
	return r.newImpairment(firstIndex, []*testbed.Host{r.network.ListHosts()[secondIndex]}, impairment)
}

func (r *region) newImpairment(nodeIndex int, peers []*testbed.Host, impairment testbed.Impairment) fault {
	setImpairment := func(applied testbed.Impairment) {
		for _, peer := range peers {
			r.network.ImpairLink(r.network.ListHosts()[nodeIndex], peer, applied)
		}
	}
	return func(ctx context.Context) error {
		setImpairment(impairment)
		<-ctx.Done()
		setImpairment(testbed.Impairment{})
		return nil
	}
}

// applyToZone returns one fault for each node in the zone of the first victim.
func (r *region) applyToZone(newFault func(nodeIndex int) fault) (faults []fault) {
	for nodeIndex, node := range r.nodes {
		if node.Zone == r.nodes[r.victims[0]].Zone {
			faults = append(faults, newFault(nodeIndex))
		}
	}
	return faults
}

// sleepUntil returns false if ctx has ended.
func sleepUntil(ctx context.Context, instant time.Time) bool {
	select {
	case <-time.After(time.Until(instant)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
