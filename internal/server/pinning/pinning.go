// Package pinning gives each event loop a CPU of its own, while the node is busy and has its CPUs to itself.
//
// The kernel tends to wake a thread on the CPU of its waker. Loops wake each other, so they would wait
// behind each other for milliseconds while another CPU is idle. A pinned loop, however, cannot avoid
// another process, and costs more per wake-up when it is idle (journal/loops.md).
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
)

// usage describes the CPUs of the node during one sampleInterval.
type usage struct {
	ownShare, foreignCores float64
}

// policy decides whether the loops are pinned. It does no I/O.
type policy struct {
	isPinned       bool
	badSampleCount int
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
}
