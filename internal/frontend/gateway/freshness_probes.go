package gateway

import (
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/freshness"
)

// A probe is a DESCRIBE_CELL, which is routed and confirmed like any linearizable read. Its proof names a revision, and
// no replica or term, so it stays true across elections, splits, moves and recoveries (I3).

const (
	// A read starts a probe if the last one is older than its bound divided by probesPerBound, within these limits.
	probesPerBound   = 4
	minProbeInterval = 10 * time.Millisecond
	maxProbeInterval = time.Second
	// probeTimeout ends the retries of a probe. The result of an attempt may arrive later.
	probeTimeout = 500 * time.Millisecond
)

// cellFreshness holds the proofs for the local replica of a cell. All client loops share it.
type cellFreshness struct {
	proofs atomic.Pointer[freshness.Proofs]
	// lastProbeAt is an elapsed time, or 0.
	lastProbeAt atomic.Int64
}

func (c *cellFreshness) getProofs() freshness.Proofs {
	if proofs := c.proofs.Load(); proofs != nil {
		return *proofs
	}
	return nil
}

// claimProbe reports whether the caller must start a probe, because none has started within interval.
func (c *cellFreshness) claimProbe(now, interval time.Duration) bool {
	lastProbeAt := c.lastProbeAt.Load()
	isDue := lastProbeAt == 0 || now-time.Duration(lastProbeAt) >= interval
	return isDue && c.lastProbeAt.CompareAndSwap(lastProbeAt, int64(now))
}

func (g *Gateway) getInstant() freshness.Instant {
	return freshness.Instant{Elapsed: g.config.Clock.GetElapsed(), WallTime: g.config.Endpoint.GetWallTime(), ClusterTime: g.GetClusterTime()}
}

// findProof returns the proof with the lowest revision that satisfies maxStaleness for the local replica of target, or
// nil. It starts the probe that later reads with that bound need.
func (f *FrontEnd) findProof(target *route, maxStaleness time.Duration) *freshness.Proof {
	now := f.getArrivalTime()
	interval := min(max(maxStaleness/probesPerBound, minProbeInterval), maxProbeInterval)
	if target.windows.freshness.claimProbe(now.Elapsed, interval) {
		f.startProbe(target)
	}
	return target.windows.freshness.getProofs().FindOldest(maxStaleness, now)
}

// probeMirroredCells keeps a proof for each local replica whose quorum round would leave the region. The first read of
// a mirror is therefore local too, also during a partition.
func (g *Gateway) probeMirroredCells() {
	routes, now := g.routes.Load().routes, g.config.Clock.GetElapsed()
	var due []*route
	for index := range routes {
		target := &routes[index]
		if !target.hasLocalMember || target.remoteNodes == nil || g.selectRemoteVoter(target.cell, 0) == 0 {
			continue
		}
		if target.windows.freshness.claimProbe(now, maxProbeInterval/probesPerBound) {
			due = append(due, target)
		}
	}
	if front := g.frontEnds[0]; len(due) > 0 {
		front.port.GetLoop().Post(func() {
			for _, target := range due {
				front.startProbe(target)
			}
		})
	}
}

// freshnessProbe is the Receiver of one probe.
type freshnessProbe struct {
	gateway   *Gateway
	target    *route
	startedAt freshness.Instant
}

func (f *FrontEnd) startProbe(target *route) {
	c := f.newCall(0, probeTimeout)
	c.caller.Receiver = &freshnessProbe{gateway: f.gateway, target: target, startedAt: f.gateway.getInstant()}
	// The statistics describe the operations of clients.
	c.isThrottleSample = false
	f.startCall(c, &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_DESCRIBE_CELL, Key: target.cell.Range.Start,
	})
}

func (c *call) isFreshnessProbe() bool {
	_, isProbe := c.caller.Receiver.(*freshnessProbe)
	return isProbe
}

// FinishOperation implements Receiver. If two loops add a proof at once, one is lost, which is safe.
func (p *freshnessProbe) FinishOperation(_ uint64, result *cutlinev1.Result) {
	if result.Error != nil {
		return
	}
	proof := freshness.Proof{StartedAt: p.startedAt, Revision: result.Revision}
	state := &p.target.windows.freshness
	state.proofs.Store(new(state.getProofs().AddProof(proof, p.gateway.config.Replicas.GetPosition(p.target.cellID))))
}
