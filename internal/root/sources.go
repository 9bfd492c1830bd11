package root

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/root/aggregator"
)

const (
	// A source holds a call for at most maxWait, and counts as silent after sourceTimeout.
	sourceTimeout = maxWait + 250*time.Millisecond
	// sourceExclusion is how long a node avoids a source that was silent or behind the root.
	sourceExclusion = 5 * time.Second
	// The calls of one kind are callIntervalPerNode apart for each node of the region, and at most maxCallInterval.
	// A source with 16 children then gets at most about 1,600 of them a second in a large region.
	callIntervalPerNode = 60 * time.Microsecond
	maxCallInterval     = 10 * time.Millisecond
)

// sourceTree is the position of a node in the tree that carries cuts and directories from a root replica to the
// nodes of its region. It belongs to ClientConfig.TreeLoop.
type sourceTree struct {
	client *Client
	// cluster is the directory from which the next four fields were computed.
	cluster        *directory.Directory
	sources        []directory.NodeID
	isTop          bool
	nodeCount      int
	intervalFactor int
	// excludedUntil holds elapsed times.
	excludedUntil map[directory.NodeID]time.Duration
}

func (t *sourceTree) updatePlan() {
	config := &t.client.config
	cluster := config.GetDirectory()
	if cluster == t.cluster {
		return
	}
	t.cluster = cluster
	t.intervalFactor = aggregator.GetIntervalFactor(cluster, config.CoreCount)
	t.sources, t.isTop = aggregator.ListSources(cluster, config.Endpoint.GetNodeID(), config.FanIn)
	if self := cluster.GetNode(config.Endpoint.GetNodeID()); self != nil {
		t.nodeCount = len(cluster.ListRegionNodes(self.Region))
	}
}

// getCallInterval returns the time between the calls of one kind. The interval factor does not apply to a node that
// calls a root replica: there are few of those, and their delay would add to that of their whole region.
func (t *sourceTree) getCallInterval() time.Duration {
	t.updatePlan()
	if t.intervalFactor > 1 && len(t.sources) > 0 {
		return maxCallInterval * time.Duration(t.intervalFactor)
	}
	return min(callIntervalPerNode*time.Duration(t.nodeCount), maxCallInterval)
}

// selectSource returns the first usable source other than skipped, or 0 if the node must call a root replica.
func (t *sourceTree) selectSource(skipped directory.NodeID) directory.NodeID {
	if !t.client.usesTree() {
		return 0
	}
	t.updatePlan()
	config := &t.client.config
	for _, source := range t.sources {
		isExcluded := source == skipped || config.Clock.GetElapsed() < t.excludedUntil[source]
		if !isExcluded && config.Endpoint.IsLive(source) && !peer.HasSlowRoundTrip(config.Endpoint, source) {
			return source
		}
	}
	return 0
}

// selectStandby returns the first usable source other than source, which has the running call for cuts. Another call may
// have excluded source since. 0 stands for a root replica, which is the standby only at the top of the tree. A node that
// calls a root replica anyway has none.
func (t *sourceTree) selectStandby(source directory.NodeID) (_ directory.NodeID, hasStandby bool) {
	if source == 0 {
		return 0, false
	}
	standby := t.selectSource(source)
	return standby, standby != 0 || t.isTop
}

// callStandby sends a fetchRequest to the standby of source, without a fallback. done runs on the TreeLoop.
func (t *sourceTree) callStandby(source directory.NodeID, argument []byte, done func(*response, *cutlinev1.Error)) {
	switch standby, hasStandby := t.selectStandby(source); {
	case !hasStandby:
		done(nil, newUnavailable("the node has no standby source"))
	case standby == 0:
		t.callRoot(callFeedTree, argument, t.client.config.Clock.GetElapsed()+maxSilence, done)
	default:
		t.callSource(standby, callFetchCuts, argument, sourceTimeout, func(received *response, err error) {
			if err != nil {
				done(nil, newUnavailable("call the standby source on node %d: %v", standby, err))
			} else {
				done(received, received.err)
			}
		})
	}
}

func (t *sourceTree) excludeSource(source directory.NodeID) {
	t.excludedUntil[source] = t.client.config.Clock.GetElapsed() + sourceExclusion
}

// callUpstream sends a root call without effects to the source of this node. Unless that has a final answer, it sends
// the call to the root, so a source can cost maxSourceWait but never causes an error. done runs on the TreeLoop.
func (t *sourceTree) callUpstream(
	header byte, argument []byte, maxSourceWait, timeout time.Duration, done func(*response, *cutlinev1.Error),
) {
	config := &t.client.config
	deadline := config.Clock.GetElapsed() + timeout
	source := t.selectSource(0)
	if source == 0 {
		t.callRoot(header, argument, deadline, done)
		return
	}
	t.callSource(source, header, argument, maxSourceWait, func(received *response, err error) {
		if err != nil {
			t.excludeSource(source)
		} else if received.err == nil && !received.isProvisional {
			received.isFromSource = true
			done(received, nil)
			return
		}
		if err != nil || received.isProvisional {
			t.callRoot(header, argument, deadline, done)
			return
		}
		failedAt := config.Clock.GetElapsed()
		t.callRoot(header, argument, deadline, func(received *response, err *cutlinev1.Error) {
			// During an outage of the root, no source has an answer. Excluding them would then dissolve the tree.
			if err == nil && !received.isProvisional && config.Clock.GetElapsed()-failedAt < maxStaleWait {
				t.excludeSource(source)
			}
			done(received, err)
		})
	})
}

// callSource runs done on the TreeLoop.
func (t *sourceTree) callSource(
	source directory.NodeID, header byte, argument []byte, timeout time.Duration, done func(*response, error),
) {
	config := &t.client.config
	request := append(codec.AppendUint([]byte{header}, getEpochStart(t.cluster)), argument...)
	config.Endpoint.Call(source, peer.MethodTree, request, timeout, func(encoded []byte, err error) {
		config.TreeLoop.Post(func() {
			if err != nil {
				done(nil, err)
			} else {
				done(decodeResponse(encoded))
			}
		})
	})
}

func (t *sourceTree) callRoot(
	header byte, argument []byte, deadline time.Duration, done func(*response, *cutlinev1.Error),
) {
	config := &t.client.config
	started := &call{client: t.client, deadline: deadline, done: func(received *response, err *cutlinev1.Error) {
		config.TreeLoop.Post(func() { done(received, err) })
	}}
	// A subscription expects to wait, so it skips the attempt with flagNoWait.
	started.isPending = header == callFeedTree
	config.Loop.Post(func() { newRead(header, argument)(started) })
}

// ServeChild is the handler of peer.MethodTree.
func (c *Client) ServeChild(from directory.NodeID, payload []byte, respond func([]byte, error)) {
	incoming := &request{from: from, payload: payload, send: func(encoded []byte) {
		c.childCallCount.Add(-1)
		respond(encoded, nil)
	}}
	reader := codec.NewReader(payload)
	header, epochStart := reader.ReadUint(), reader.ReadUint()
	argument := reader.ReadRest()
	switch {
	case c.childCallCount.Add(1) > maxRequestCount:
		incoming.sendError(newOverloaded())
	case !c.usesTree() || epochStart != getEpochStart(c.config.GetDirectory()):
		// A source that has missed a recovery could pass on the answers of the fenced root.
		incoming.sendError(newUnavailable("the source has another feature level or epoch of the root"))
	case header == callSync:
		c.config.TreeLoop.Post(func() { c.relay.serveChild(incoming, argument) })
	default:
		c.config.TreeLoop.Post(func() { c.cuts.serveChild(incoming, argument) })
	}
}

func (c *Client) usesTree() bool {
	cluster := c.config.GetDirectory()
	return !cluster.IsRestoring()
}
