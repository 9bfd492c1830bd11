package multiraft

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// appendOverheadBytes is about the encoded size of a MsgApp without the data of its entries.
	appendOverheadBytes = 32
	// congestionHoldTime bridges the gaps between the backlogs of an overloaded node.
	congestionHoldTime = 2 * time.Second
	// A link sheds the groups with 1/shedDivisor of its backlog after each interval in which it was always slow.
	// That is shedRoundTripCount round trips of the region. Where those are long, most backlogs come from a host that
	// withholds CPU time for a moment, and a transfer costs more.
	shedRoundTripCount = 128
	minShedInterval    = 250 * time.Millisecond
	maxShedInterval    = 2500 * time.Millisecond
	shedDivisor        = 4
)

// appendLinks holds the links of one loop. The zero value has none.
type appendLinks struct {
	// ordered holds the values of byNode in the order of their creation, which the simulation can replay.
	ordered []*appendLink
	byNode  map[directory.NodeID]*appendLink
	// congestedUntil is when a regional link last had a backlog on a tick, plus congestionHoldTime.
	congestedUntil time.Duration
}

func (l *appendLinks) getLink(owner *loop, node directory.NodeID) *appendLink {
	link := l.byNode[node]
	if link == nil {
		if l.byNode == nil {
			l.byNode = make(map[directory.NodeID]*appendLink)
		}
		credit := flow.NewAppendCredit(owner.host.config.MinAppendLimitBytes)
		link = &appendLink{loop: owner, node: node, credit: credit, progress: owner.host.config.Endpoint.GetAcknowledgementProgress(node)}
		l.byNode[node] = link
		l.ordered = append(l.ordered, link)
	}
	return link
}

func (l *appendLinks) handleTick(now time.Duration) {
	for _, link := range l.ordered {
		link.handleTick(now)
		if len(link.backlogs) > 0 && link.isRegional() {
			l.congestedUntil = now + congestionHoldTime
		}
	}
}

// handleCreditMark handles a mark, which concerns the loop even if the replica that it names is gone.
func (l *loop) handleCreditMark(received *message, mark creditMark, now time.Duration) {
	if !mark.isReturned {
		l.sendControl(received.getReplyAddress(), creditMark{offset: mark.offset, isReturned: true})
	} else if link := l.links.byNode[received.getSender().GetNode()]; link != nil {
		link.credit.ReturnMark(mark.offset, now, link.getMaxDelay())
		link.sendBacklogs()
	}
}

// appendLink carries the entries of all groups that one loop leads to one peer, within one credit.
//
// The library bounds only the entries in flight of each group. Together they can overflow the queue of a slow link,
// and each group then repeats its entries after each heartbeat, which keeps that queue full. With the credit, entries
// wait in the log instead, where nothing waits behind them and each is sent once.
type appendLink struct {
	loop   *loop
	node   directory.NodeID
	credit flow.AppendCredit
	// lastAddress is that of the last append. Marks use it, so that they return to this loop.
	lastAddress address
	backlogs    []*backlog
	progress    *flow.PeerProgress
	// offeredBytes counts all appends, whether they were sent or withheld.
	offeredBytes int64
	// slowSince is the time of the last tick on which the link was not slow, or shed leaderships.
	slowSince time.Duration
	// requiredUntil is when a backlog last delayed a commit, plus congestionHoldTime.
	requiredUntil time.Duration
}

func (k *appendLink) isRegional() bool { return k.loop.host.config.Endpoint.IsRegional(k.node) }

// getUsualDelay is the time that an append may take while no commit waits for this link.
func (k *appendLink) getUsualDelay() time.Duration {
	if !k.isRegional() {
		return flow.RemoteAppendDelay
	}
	return flow.GetAppendDelay(k.loop.host.config.Endpoint.GetSpeedStatus().GetMedianAnswerDelay(), 0)
}

func (k *appendLink) getMaxDelay() time.Duration {
	if k.loop.getNow() >= k.requiredUntil || !k.isRegional() {
		return k.getUsualDelay()
	}
	endpoint := k.loop.host.config.Endpoint
	peerDelay := max(endpoint.GetMinRoundTrip(k.node), endpoint.GetPeerReport(k.node).GetAnswerDelay())
	return flow.GetAppendDelay(endpoint.GetSpeedStatus().GetMedianAnswerDelay(), peerDelay)
}

// sendAppend sends m, a MsgApp of group, and charges the credit.
func (k *appendLink) sendAppend(group *Group, m *raftpb.Message) {
	k.loop.sendMessage(group.id, kindRaft, m)
	k.lastAddress = address{group: group.id, sender: group.replicaID, recipient: directory.ReplicaID(m.To)}
	needsMark := k.credit.RecordAppend(getAppendBytes(m.Entries))
	if needsMark {
		k.sendMark()
	}
}

// getAppendBytes returns the approximate size of a MsgApp with entries.
func getAppendBytes(entries []raftpb.Entry) int {
	byteCount := appendOverheadBytes
	for index := range entries {
		byteCount += len(entries[index].Data)
	}
	return byteCount
}

func (k *appendLink) sendMark() {
	offset := k.credit.AddMark(k.loop.getNow(), k.getMaxDelay())
	k.loop.sendControl(k.lastAddress, creditMark{offset: offset})
}

func (k *appendLink) handleTick(now time.Duration) {
	// A follower may have become required since the last mark returned.
	k.sendBacklogs()
	// While entries wait, the last mark is repeated, because it may have been lost.
	if len(k.backlogs) > 0 {
		k.sendMark()
	}
	k.shedLeaderships(now)
}

// sendBacklogs spends the credit on required followers first, and then on the shortest backlogs. That keeps
// as many followers as possible up to date.
func (k *appendLink) sendBacklogs() {
	// The log is read directly, so it must belong to the term that the group knows. This may change k.backlogs.
	for _, waiting := range slices.Clone(k.backlogs) {
		waiting.group.collectReady()
	}
	for _, waiting := range k.backlogs {
		waiting.updatePriority()
		if waiting.class == flow.AppendRequired {
			k.requiredUntil = k.loop.getNow() + congestionHoldTime
		}
	}
	slices.SortStableFunc(k.backlogs, func(left, right *backlog) int {
		return cmp.Or(cmp.Compare(right.class, left.class), cmp.Compare(left.sizeBytes, right.sizeBytes))
	})
	for len(k.backlogs) > 0 {
		first := k.backlogs[0]
		availableBytes := k.credit.GetAvailableBytes(first.class)
		if availableBytes <= 0 {
			return
		}
		first.sendEntries(availableBytes)
	}
}

// shedLeaderships moves leaders to other nodes while the link carries less than their groups write. Their followers on
// k.node then get the entries over other links, and would otherwise fall behind until they need a copy. It follows
// sendBacklogs, which updates the priorities.
func (k *appendLink) shedLeaderships(now time.Duration) {
	endpoint := k.loop.host.config.Endpoint
	if !endpoint.HasSlowLink(k.node) {
		k.slowSince = now
		return
	}
	if len(k.backlogs) == 0 || now-k.slowSince < min(max(shedRoundTripCount*endpoint.GetSpeedStatus().MedianRoundTrip, minShedInterval), maxShedInterval) {
		return
	}
	k.slowSince = now
	var excessBytes int64
	for _, waiting := range k.backlogs {
		excessBytes += waiting.sizeBytes/shedDivisor + 1
	}
	slices.SortStableFunc(k.backlogs, func(left, right *backlog) int { return cmp.Compare(right.sizeBytes, left.sizeBytes) })
	for _, waiting := range k.backlogs {
		// A hot cell would overload the links of its next leader too. Admission limits it instead.
		if excessBytes > 0 && !waiting.dominatesLink() && waiting.group.leadership.shedLeadership(waiting.follower, now) {
			excessBytes -= waiting.sizeBytes
		}
	}
}
