package multiraft

import "time"

// The reads of all groups wait in one slice, in the order of their arrival. A pass over it follows each turn with a
// reply or an awaited entry. A pass reads consecutive memory and one readTracker for each group, which costs less than
// a queue for each group: such a queue holds only one to three reads (journal/read-confirmation.md).

type pendingRead struct {
	tracker *readTracker
	// round is the first round that started after the read arrived.
	round uint64
	// index is the read index, and 0 until the read is confirmed.
	index        uint64
	arrivedAt    time.Duration
	done         ReadCallback
	tag          uint32
	isReroutable bool
	outcome      readOutcome
}

type readOutcome uint8

const (
	readPending readOutcome = iota
	readSucceeded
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
	// The callbacks of the first calledCount of finished have started.
	finished    []finishedRead
	calledCount int
}

// advanceReads confirms and finishes reads. If one then waits for apply, the loop of its group will wake c. No
// callback runs during the pass, so no read can arrive after its tracker has observed the term.
func (c *Confirmer) advanceReads() {
	c.passNumber++
	statusVersion := c.host.statusVersion.Load()
	for index := range c.reads {
		read := &c.reads[index]
		tracker := read.tracker
		if tracker.passNumber != c.passNumber {
			tracker.startPass(c.passNumber, statusVersion, &c.prober)
		}
		if read.index == 0 {
			read.index = tracker.getReadIndex(read.round)
		}
		if tracker.admission == admissionDeleted {
			read.outcome = readUnavailable
		} else if read.index != 0 && tracker.watchAppliedIndex(read.index, c) {
			read.outcome = readSucceeded
		}
	}
	c.finishReads()
}

// finishReads removes the reads that have an outcome, and runs their callbacks, which may add or fail reads.
func (p *pendingReads) finishReads() {
	keptCount := 0
	for index := range p.reads {
		if read := &p.reads[index]; read.outcome != readPending {
			p.finished = append(p.finished, finishedRead{done: read.done, tag: read.tag, outcome: read.outcome})
			continue
		}
		if keptCount != index {
			p.reads[keptCount] = p.reads[index]
		}
		keptCount++
	}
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

// failReads fails the reads of g, before it returns.
func (p *pendingReads) failReads(g *Group) {
	for index := range p.reads {
		if read := &p.reads[index]; read.tracker.group == g {
			read.outcome = readUnavailable
		}
	}
	p.finishReads()
}

// tickReads fails the reads that are late or have timed out, and repeats the probes of the others.
func (c *Confirmer) tickReads() {
	c.passNumber++
	for index := range c.reads {
		c.checkLateRead(&c.reads[index])
	}
	for index := range c.reads {
		read := &c.reads[index]
		tracker, age := read.tracker, c.now-read.arrivedAt
		if tracker.lateness.isFarBehind || age >= tracker.group.getTiming().readTimeout {
			read.outcome = readUnavailable
		} else if read.index == 0 && age >= probeTimeout {
			// A probe or its reply may have been lost.
			tracker.addProbes()
		}
	}
	c.finishReads()
}
