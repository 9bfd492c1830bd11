package client

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A stalled watch whose connection has input waits either for the link of its client, or for that of one endpoint.
// Moving discards the partial response, so the watch moves only after a copy of it has done better on another endpoint.

const (
	// linkProbeDelay lets the stall check of a connection without queued data end first.
	linkProbeDelay = 250 * time.Millisecond
	// Probes share a slow link of the client. Their interval doubles with each round of endpoints, up to maxLinkProbeInterval.
	maxLinkProbeInterval = time.Minute
	// A probe that has not caught up must receive minLinkProbeBytes, a full response, and minLinkSpeedup times the input
	// of the stalled stream. Connections that share a link get similar rates.
	minLinkProbeBytes, minLinkSpeedup = 512 << 10, 4
)

// linkProber holds the backoff of the probes of one watch. A cancelled probe may overlap the next one.
type linkProber struct {
	// probeCount selects the endpoint and the interval. nextProbeAt is an elapsed time.
	probeCount, nextProbeAt atomic.Int64
}

// findFasterChannel returns a channel that serves request, which has delivered revision, faster than source. It returns
// nil once ctx ends, or if the client has no other endpoint.
func (p *linkProber) findFasterChannel(ctx context.Context, source *watchStream, request *cutlinev1.StartWatch, revision int64) *grpc.ClientConn {
	c := source.input.client
	addresses := c.config.Endpoints
	for len(addresses) > 1 {
		remainingTime := time.Duration(p.nextProbeAt.Load()) - c.getElapsed()
		if remainingTime < -maxLinkProbeInterval {
			p.probeCount.Store(0)
		}
		select {
		case <-time.After(max(remainingTime, linkProbeDelay)):
		case <-ctx.Done():
			return nil
		}
		probeCount := int(p.probeCount.Add(1) - 1)
		channel := c.findProbeChannel(addresses[probeCount%len(addresses)])
		if channel == nil || channel.Target() == source.channel.Target() {
			continue
		}
		const maxDoublingCount = 5
		interval := min(lagProbeInterval<<min(probeCount/len(addresses), maxDoublingCount), maxLinkProbeInterval)
		p.nextProbeAt.Store(int64(c.getElapsed() + interval))
		if c.probeLink(ctx, channel, source, request.CloneVT(), revision) {
			return channel
		}
	}
	return nil
}

// findProbeChannel is getProbeChannel without its mutex. It returns nil on an error, or if c is closed.
func (c *Client) findProbeChannel(address string) *grpc.ClientConn {
	c.lagProber.mutex.Lock()
	defer c.lagProber.mutex.Unlock()
	if c.lagProber.isClosed {
		return nil
	}
	channel, _ := c.getProbeChannel(address)
	return channel
}

// probeLink reports whether request passes revision on channel, and then has caught up or has outrun source.
func (c *Client) probeLink(ctx context.Context, channel *grpc.ClientConn, source *watchStream, request *cutlinev1.StartWatch, revision int64) bool {
	ctx, cancel := context.WithTimeout(ctx, lagProbeInterval)
	defer cancel()
	clusterTime, err := c.GetClusterTime(ctx)
	if err != nil {
		return false
	}
	queue := c.watchStreams.startWatch(c, channel, request)
	defer queue.closeQueue()
	input := queue.stream.input
	startBytes, sourceStartBytes := input.receivedBytes.Load(), source.input.receivedBytes.Load()
	for highestRevision := revision; err == nil; {
		select {
		case <-queue.isReady:
		case <-ctx.Done():
			return false
		}
		var updates []*cutlinev1.WatchUpdate
		updates, err = queue.takeUpdates(nil)
		for _, update := range updates {
			highestRevision = max(highestRevision, update.Revision)
		}
		requiredBytes := max(minLinkProbeBytes, minLinkSpeedup*(source.input.receivedBytes.Load()-sourceStartBytes))
		hasCaughtUp := highestRevision >= clusterTime-lagProbeInterval.Microseconds()
		if highestRevision > revision && (hasCaughtUp || input.receivedBytes.Load()-startBytes >= requiredBytes) {
			return true
		}
	}
	return false
}
