package multiraft

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// This file checks condition (3) of a LeaderClaim, on the node that has forwarded the read.

// Verdict is the result of checking a LeaderClaim.
type Verdict uint8

const (
	// VerdictPending means that further replies may confirm the claim.
	VerdictPending Verdict = iota
	// VerdictConfirmed means that the result which came with the claim is linearizable.
	VerdictConfirmed
	// VerdictRejected means that the result must be discarded.
	VerdictRejected
)

// ClaimWaiter waits for the verdict on a claim.
type ClaimWaiter interface {
	// HandleVerdict runs once, on the loop of the Confirmer, and never with VerdictPending.
	HandleVerdict(verdict Verdict)
}

// TermQuery names the samples of the terms of one group that follow the arrival of a read.
// The zero value is no query.
type TermQuery struct {
	poll  *termPoll
	round uint64
}

// termPolls holds the polls of one Confirmer.
type termPolls struct {
	byGroup map[directory.GroupID]*termPoll
	all     []*termPoll
}

// termPoll holds what one Confirmer has learned of a group without a local replica.
type termPoll struct {
	group directory.GroupID
	marks []probeMark
	// samples holds the latest reply of each node.
	samples []termSample
	// The last query was made at queriedAt, and probed probedCount voters.
	queriedAt   time.Duration
	probedCount int
	waiters     []waitingClaim
}

type termSample struct {
	voterState
	node  directory.NodeID
	round uint64
}

type waitingClaim struct {
	claim    LeaderClaim
	leader   directory.NodeID
	round    uint64
	heldFrom time.Duration
	waiter   ClaimWaiter
}

// QueryTerms asks the voters of group other than the one on leader for their terms. voters may be outdated,
// because each reply states whether its sender is a voter. QueryTerms returns the zero TermQuery if too few of
// them are live to confirm a claim.
func (c *Confirmer) QueryTerms(
	group directory.GroupID, voters []directory.ReplicaID, leader directory.NodeID,
) TermQuery {
	c.openTurn()
	poll := c.polls.byGroup[group]
	if poll == nil {
		poll = &termPoll{group: group}
		c.polls.byGroup[group] = poll
		c.polls.all = append(c.polls.all, poll)
	}
	poll.queriedAt = c.now
	poll.probedCount = 0
	for _, voter := range voters {
		if voter.GetNode() != leader && c.host.config.Endpoint.IsLive(voter.GetNode()) {
			poll.addProbe(&c.prober, voter)
			poll.probedCount++
		} else if voter.GetNode() == leader && len(c.prober.getPeer(leader).probes) == 0 {
			// This reply only keeps the score of the leader current. It travels with that of the read.
			poll.addProbe(&c.prober, voter)
		}
	}
	if poll.probedCount == 0 || poll.probedCount < len(voters)/2 {
		return TermQuery{}
	}
	return TermQuery{poll: poll, round: c.prober.nextRound}
}

// addProbe adds a probe of voter to the next message for its node, unless that has one.
func (p *termPoll) addProbe(sender *prober, voter directory.ReplicaID) {
	index := slices.IndexFunc(p.marks, func(mark probeMark) bool { return mark.recipient == voter })
	if index < 0 {
		index = len(p.marks)
		p.marks = append(p.marks, sender.newMark(voter))
	}
	if mark := &p.marks[index]; mark.isDue() {
		sender.addProbe(mark, p.group, 0)
	}
}

// IsActive reports whether q can check a claim.
func (q TermQuery) IsActive() bool { return q.poll != nil }

// CheckClaim judges a claim that leader has made for the group of q, after the query.
func (q TermQuery) CheckClaim(claim LeaderClaim, leader directory.NodeID) Verdict {
	// A membership has at most one voter on each node, so the leader and the samples are distinct voters.
	confirmingCount := uint32(1)
	answeredCount := 0
	for index := range q.poll.samples {
		sample := &q.poll.samples[index]
		if sample.round < q.round || sample.node == leader {
			continue
		}
		answeredCount++
		isVoterOfClaim := sample.generation == claim.Generation && sample.voterCount != 0
		if !isVoterOfClaim || sample.term != claim.Term {
			continue
		}
		confirmingCount++
		if confirmingCount > sample.voterCount/2 {
			return VerdictConfirmed
		}
	}
	if answeredCount >= q.poll.probedCount {
		return VerdictRejected
	}
	return VerdictPending
}

// AwaitVerdict passes the verdict on a pending claim to waiter. A verdict that is late is a rejection.
func (c *Confirmer) AwaitVerdict(query TermQuery, claim LeaderClaim, leader directory.NodeID, waiter ClaimWaiter) {
	c.openTurn()
	waiting := waitingClaim{claim: claim, leader: leader, round: query.round, heldFrom: c.now, waiter: waiter}
	if c.polls.byGroup[query.poll.group] != query.poll {
		// The poll has expired during a pause of this process, and gets no further reply or tick.
		waiter.HandleVerdict(VerdictRejected)
		return
	}
	query.poll.waiters = append(query.poll.waiters, waiting)
}

func (p *termPoll) handleReply(reply *readReply, round uint64) {
	received := termSample{voterState: reply.voterState, node: reply.recipient.GetNode(), round: round}
	index := slices.IndexFunc(p.samples, func(known termSample) bool { return known.node == received.node })
	if index < 0 {
		p.samples = append(p.samples, received)
	} else if round > p.samples[index].round {
		p.samples[index] = received
	}
	p.waiters = slices.DeleteFunc(p.waiters, func(waiting waitingClaim) bool {
		verdict := TermQuery{poll: p, round: waiting.round}.CheckClaim(waiting.claim, waiting.leader)
		if verdict == VerdictPending {
			return false
		}
		waiting.waiter.HandleVerdict(verdict)
		return true
	})
}

// expirePolls rejects the claims whose verdict is late, and drops the idle polls.
func (c *Confirmer) expirePolls() {
	for _, poll := range c.polls.all {
		poll.waiters = slices.DeleteFunc(poll.waiters, func(waiting waitingClaim) bool {
			if c.now-waiting.heldFrom < c.host.config.Endpoint.GetLateReadAge(waiting.leader) {
				return false
			}
			waiting.waiter.HandleVerdict(VerdictRejected)
			return true
		})
	}
	c.polls.all = slices.DeleteFunc(c.polls.all, func(poll *termPoll) bool {
		if len(poll.waiters) > 0 || c.now-poll.queriedAt < idleTimeout {
			return false
		}
		delete(c.polls.byGroup, poll.group)
		return true
	})
}
