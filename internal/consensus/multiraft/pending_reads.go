package multiraft

import (
	"sort"
	"time"

	"github.com/muralto/cutline/internal/consensus/keylog"
)

// The reads of all groups wait in one slice, in the order of their arrival. A pass over it follows each turn with a
// reply or an awaited entry. A pass reads consecutive memory and one readTracker for each group, which costs less than
// a queue for each group: such a queue holds only one to three reads (journal/read-confirmation.md).

type pendingRead struct {
	tracker *readTracker
	// round is the first round that started after the read arrived.
	round uint64
	// ownSample is that of the local replica just after the read arrived, or 0. A later one would also cover the entries
	// of the round trip that the read waits for.
	ownSample uint64
	// index must be applied before the read is answered. It is 0 until the read is confirmed.
	index        uint64
	arrivedAt    time.Duration
	done         ReadCallback
	tag          uint32
	key          keylog.Hash
	isReroutable bool
	// isProbed is set once probeNewReads has seen the read, and isHedged once hedgeOverdueReads has.
	isProbed, isHedged bool
}

type readOutcome uint8

const (
	readSucceeded readOutcome = iota
	readLate
	readUnavailable
)

var readErrors = [...]error{readSucceeded: nil, readLate: ErrLate, readUnavailable: ErrUnavailable}

// finishedRead waits for its callback.
type finishedRead struct {
	done    ReadCallback
	tag     uint32
	outcome readOutcome
}

// pendingReads is the part of a Confirmer that holds its reads.
type pendingReads struct {
	reads      []pendingRead
	passNumber uint64
	// A pass ends before the first read with a round above decidableRound, because nothing has happened that could finish
	// it. A reply raises decidableRound to its round, and any other such event to the round of the newest read.
	decidableRound uint64
	// statusVersion is that of the Host at the last pass.
	statusVersion uint64
	// The callbacks of the first calledCount of finished have started.
	finished    []finishedRead
	calledCount int
}

// advanceReads confirms and finishes reads. If one then waits for apply, the loop of its group will wake c. No
// callback runs during the pass, so no read can arrive after its tracker has observed the term.
func (c *Confirmer) advanceReads() {
	c.passNumber++
	statusVersion := c.host.statusVersion.Load()
	if statusVersion != c.statusVersion {
		c.statusVersion = statusVersion
		c.decidableRound = c.prober.nextRound
	}
	reads, keptCount := c.reads, 0
	for index := range reads {
		read := &reads[index]
		if read.round > c.decidableRound {
			keptCount += copy(reads[keptCount:], reads[index:])
			break
		}
		tracker := read.tracker
		if tracker.passNumber != c.passNumber {
			tracker.startPass(c.passNumber, statusVersion, &c.prober, c.now)
		}
		read.index = tracker.findRequiredIndex(read)
		switch {
		case tracker.admission == admissionDeleted:
			c.addFinished(read, readUnavailable)
		case read.index != 0 && tracker.isApplied(read.index, c):
			c.addFinished(read, readSucceeded)
		default:
			if read.index != 0 {
				tracker.exchangeLogIfStalled(read, c)
			}
			reads[keptCount] = *read
			keptCount++
		}
	}
	c.finishReads(keptCount)
}

// probeNewReads takes the own samples of the reads that have arrived in this turn, and adds their probes.
func (c *Confirmer) probeNewReads() {
	firstIndex := len(c.reads)
	for firstIndex > 0 && !c.reads[firstIndex-1].isProbed {
		firstIndex--
	}
	for index := firstIndex; index < len(c.reads); index++ {
		read := &c.reads[index]
		read.isProbed = true
		if tracker := read.tracker; tracker.admission == admissionGranted {
			read.ownSample = tracker.status.sample.Load()
		}
		read.tracker.addProbes(&c.prober, c.now)
	}
}

// hedgeOverdueReads asks all voters for the reads that have become overdue, and returns the elapsed time at which the
// next one does, or never.
func (c *Confirmer) hedgeOverdueReads() time.Duration {
	if c.prober.format == formatTerms {
		return never
	}
	delay := c.prober.hedgeDelay
	// The hedged reads precede the others.
	index := sort.Search(len(c.reads), func(index int) bool { return !c.reads[index].isHedged })
	for ; index < len(c.reads); index++ {
		read := &c.reads[index]
		if overdueAt := read.arrivedAt + delay; overdueAt > c.now {
			return overdueAt
		}
		read.isHedged = true
		read.tracker.addHedgedProbes(&c.prober)
	}
	return never
}

// addFinished schedules the callback of read.
func (p *pendingReads) addFinished(read *pendingRead, outcome readOutcome) {
	p.finished = append(p.finished, finishedRead{done: read.done, tag: read.tag, outcome: outcome})
}

// finishReads drops the reads after the first keptCount, and runs the scheduled callbacks, which may add or fail reads.
func (p *pendingReads) finishReads(keptCount int) {
	clear(p.reads[keptCount:])
	p.reads = p.reads[:keptCount]
	for p.calledCount < len(p.finished) {
		next := p.finished[p.calledCount]
		p.calledCount++
		next.done(next.tag, readErrors[next.outcome])
	}
	clear(p.finished)
	p.finished = p.finished[:0]
	p.calledCount = 0
}

// failMatchingReads fails the reads for which matches returns true, before it returns.
func (p *pendingReads) failMatchingReads(matches func(*pendingRead) bool) {
	keptCount := 0
	for index := range p.reads {
		if read := &p.reads[index]; matches(read) {
			p.addFinished(read, readUnavailable)
		} else {
			p.reads[keptCount] = *read
			keptCount++
		}
	}
	p.finishReads(keptCount)
}

// failReads fails the reads of g.
func (p *pendingReads) failReads(g *Group) {
	p.failMatchingReads(func(read *pendingRead) bool { return read.tracker.group == g })
}

// tickReads fails the reads that are late or have timed out, and repeats the probes of the others.
func (c *Confirmer) tickReads() {
	c.decidableRound = c.prober.nextRound
	c.passNumber++
	for index := range c.reads {
		read := &c.reads[index]
		c.checkLateRead(read)
		read.tracker.lastReadAt = c.now
		// A probe or its reply may have been lost. The reply also shows whether an awaited entry is committed.
		if c.now-read.arrivedAt >= probeTimeout {
			read.tracker.addProbes(&c.prober, c.now)
			read.tracker.addHedgedProbes(&c.prober)
		}
	}
	c.failMatchingReads(func(read *pendingRead) bool {
		tracker := read.tracker
		return tracker.lateness.isFarBehind || c.now-read.arrivedAt >= tracker.group.getTiming().readTimeout
	})
}
