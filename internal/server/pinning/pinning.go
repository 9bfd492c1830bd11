// Package pinning gives each event loop a CPU of its own, while the node is busy and has its CPUs to itself.
//
// The kernel tends to wake a thread on the CPU of its waker. Loops wake each other, so they would wait
// behind each other for milliseconds while another CPU is idle. A pinned loop, however, cannot avoid
// another process, and costs more per wake-up when it is idle (journal/loops.md).
//
// A pinned loop cannot avoid the other threads of its node either. They are therefore confined to the spare
// CPUs, which have no loop, while those have time for them (journal/equal-loops.md).
package pinning

import "time"

const (
	sampleInterval = 250 * time.Millisecond
	// Loops are pinned once the node uses minOwnShare of its CPUs, and other processes at most maxForeignCores.
	minOwnShare     = 0.4
	maxForeignCores = 0.25
	// They stay pinned until either value is worse by hysteresisFactor, in releaseSampleCount samples in a row.
	hysteresisFactor   = 2
	releaseSampleCount = 2
	// The other threads are confined once the spare CPUs have been idle for confineIdleShare in confineSampleCount
	// samples in a row.
	confineIdleShare   = 0.3
	confineSampleCount = 2
	// The spare CPUs are saturated below saturatedIdleShare. That releases the threads at once, unless background work
	// has at least minBackgroundShare of them, and the CPUs of the loops are idle for at most maxLoopIdleShare. A burst
	// of flushes can then wait for maxSaturatedSampleCount samples (journal/tail-causes.md).
	saturatedIdleShare      = 0.05
	minBackgroundShare      = 0.15
	maxLoopIdleShare        = 0.2
	maxSaturatedSampleCount = 12
)

// usage describes the CPUs of the node during one sampleInterval.
type usage struct {
	ownShare, foreignCores float64
	// spareBackgroundShare is the user time of threads with a lowered priority.
	spareIdleShare, spareBackgroundShare float64
	loopIdleShare                        float64
}

// policy decides whether the loops are pinned, and the other threads confined. It does no I/O.
type policy struct {
	isPinned       bool
	badSampleCount int
	// idleSampleCount stops at confineSampleCount.
	idleSampleCount      int
	saturatedSampleCount int
}

func (p *policy) recordUsage(sample usage) {
	switch {
	case sample.ownShare >= minOwnShare && sample.foreignCores <= maxForeignCores:
		p.isPinned = true
		p.badSampleCount = 0
	case sample.ownShare >= minOwnShare/hysteresisFactor && sample.foreignCores <= maxForeignCores*hysteresisFactor:
		p.badSampleCount = 0
	default:
		p.badSampleCount++
		p.isPinned = p.isPinned && p.badSampleCount < releaseSampleCount
	}
	p.saturatedSampleCount++
	if sample.spareIdleShare >= saturatedIdleShare {
		p.saturatedSampleCount = 0
	}
	if p.isPinned && p.permitsConfinement(sample) {
		p.idleSampleCount = min(p.idleSampleCount+1, confineSampleCount)
	} else {
		p.idleSampleCount = 0
	}
}

func (p *policy) permitsConfinement(sample usage) bool {
	switch {
	case !p.isConfined():
		return sample.spareIdleShare >= confineIdleShare
	case p.saturatedSampleCount == 0:
		return true
	case p.saturatedSampleCount > maxSaturatedSampleCount:
		return false
	default:
		return sample.spareBackgroundShare >= minBackgroundShare && sample.loopIdleShare <= maxLoopIdleShare
	}
}

func (p *policy) isConfined() bool { return p.idleSampleCount == confineSampleCount }
