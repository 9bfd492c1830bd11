package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// lagProbeInterval is how long a node must report a lagging range before a probe, the timeout of a
	// probe, and how long its result is used afterwards.
	lagProbeInterval = 2 * time.Second
	// maxProbedEndpointCount bounds the endpoints of one probe. The next probe continues with the others.
	maxProbedEndpointCount = 8
	// probeIdleTimeout closes the connection of a channel that no probe or watch uses.
	probeIdleTimeout = 10 * time.Second
)

// lagProber finds a node that reaches a range which is lagging on the node of a watch. The range may be
// down for all nodes, so a watch moves only after a probe has succeeded. The prober has channels of
// its own: the first node may be the only one that serves the other requests of the Client.
type lagProber struct {
	mutex    sync.Mutex
	isClosed bool
	// channels is indexed by address, and probes by the target of the channel with the lagging range.
	channels map[string]*grpc.ClientConn
	probes   map[string]*lagProbe
}

// lagProbe is shared by all watches on one node, so its cost does not depend on their number.
type lagProbe struct {
	expiresAt time.Duration
	// nextIndex counts the endpoints that have been probed.
	nextIndex int
	// result is nil until a node has made progress.
	result *grpc.ClientConn
}

// findAlternativeChannel returns a channel whose node has made progress in a range that is lagging on
// source, or nil. It does not wait: it starts a probe of lagging, whose result a later call returns.
func (c *Client) findAlternativeChannel(source *grpc.ClientConn, lagging *cutlinev1.RangePosition) *grpc.ClientConn {
	prober := &c.lagProber
	prober.mutex.Lock()
	defer prober.mutex.Unlock()
	if prober.isClosed {
		return nil
	}
	if prober.probes == nil {
		prober.probes = map[string]*lagProbe{}
	}
	probe := prober.probes[source.Target()]
	if probe == nil {
		probe = new(lagProbe)
		prober.probes[source.Target()] = probe
	}
	if now := c.getElapsed(); now >= probe.expiresAt {
		probe.expiresAt = now + 2*lagProbeInterval
		probe.result = nil
		c.startProbe(probe, source, lagging)
	}
	return probe.result
}

// startProbe requires the mutex of c.lagProber.
func (c *Client) startProbe(probe *lagProbe, source *grpc.ClientConn, lagging *cutlinev1.RangePosition) {
	addresses := c.config.Endpoints
	for range min(len(addresses), maxProbedEndpointCount) {
		channel, err := c.getProbeChannel(addresses[probe.nextIndex%len(addresses)])
		probe.nextIndex++
		if err != nil || channel.Target() == source.Target() {
			continue
		}
		go func() {
			hasProgress := c.probeRange(channel, lagging)
			c.lagProber.mutex.Lock()
			defer c.lagProber.mutex.Unlock()
			if hasProgress && probe.result == nil {
				probe.result = channel
			}
		}()
	}
}

// getProbeChannel requires the mutex of c.lagProber.
func (c *Client) getProbeChannel(address string) (*grpc.ClientConn, error) {
	if channel := c.lagProber.channels[address]; channel != nil {
		return channel, nil
	}
	channel, err := c.openChannel(address, grpc.WithIdleTimeout(probeIdleTimeout))
	if err == nil {
		if c.lagProber.channels == nil {
			c.lagProber.channels = map[string]*grpc.ClientConn{}
		}
		c.lagProber.channels[address] = channel
	}
	return channel, err
}

// probeRange reports whether a watch of lagging passes its position on channel.
func (c *Client) probeRange(channel *grpc.ClientConn, lagging *cutlinev1.RangePosition) bool {
	queue := c.watchStreams.startWatch(c, channel, &cutlinev1.StartWatch{
		Range: &cutlinev1.KeyRange{Start: lagging.Start, End: lagging.End}, FromRevision: new(lagging.Position),
	})
	defer queue.closeQueue()
	ctx, cancel := context.WithTimeout(context.Background(), lagProbeInterval)
	defer cancel()
	for {
		select {
		case <-queue.isReady:
		case <-ctx.Done():
			return false
		}
		updates, err := queue.takeUpdates(nil)
		for _, update := range updates {
			if update.Revision > lagging.Position || len(update.Changes) > 0 {
				return true
			}
		}
		if err != nil {
			return false
		}
	}
}

// closeChannels ends all probes, and the watches that have moved.
func (p *lagProber) closeChannels() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for _, channel := range p.channels {
		_ = channel.Close() // It fails only if it is called twice.
	}
}
