// Package tracing keeps samples of a node's operations and its slowest operations, and answers queries for those of
// all nodes. Both are bounded, and held only in memory.
//
// Each client loop has a Recorder, and only that loop may add to it. Any goroutine may read it. Recording allocates
// only while a buffer grows to its bound.
package tracing

import (
	"math"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// MaxKeyBytes is the length to which recorded keys are truncated.
	MaxKeyBytes = cutlinev1.MaxTracedKeyBytes
	// Rates cover the last sampleWindow, or the last maxSampleCount samples of a loop if those are more recent.
	sampleWindow   = 10 * time.Second
	maxSampleCount = 8192
	// Each samplingPeriod starts with a sampling probability of 1, so that low rates are exact. The probability halves
	// after each samplesPerStep samples, down to 1/256.
	samplingPeriod = time.Second
	samplesPerStep = 32
	// A reader holds the mutex of a loop for at most readChunkLength samples.
	readChunkLength = 128
)

// Recorder holds the records of one client loop. Its zero value is empty.
type Recorder struct {
	Samples SampleBuffer
	Slow    SlowLog
}

// Subject identifies what an operation has accessed, and for whom. It has no pointers.
type Subject struct {
	Cell        directory.GroupID
	PrincipalID uint32
	// keyHash distinguishes truncated keys, and is 0 for the others.
	keyHash   uint64
	keyLength uint8
	key       [MaxKeyBytes]byte
}

// SetKey copies up to MaxKeyBytes of key.
func (s *Subject) SetKey(key []byte) {
	s.keyLength = uint8(copy(s.key[:], key))
	s.keyHash = 0
	if len(key) > MaxKeyBytes {
		s.keyHash = xxh3.Hash(key) | 1
	}
}

func (s *Subject) getKey() []byte { return s.key[:s.keyLength] }

type sample struct {
	Subject
	// finishedAt is an elapsed time.
	finishedAt time.Duration
	// weight is the inverse of the probability with which the operation was selected.
	weight  uint16
	isWrite bool
}

// SampleBuffer holds the latest samples of one loop.
type SampleBuffer struct {
	// The next three fields belong to the loop.
	maxSelected       uint8
	periodSampleCount int
	periodEnd         time.Duration

	mutex sync.Mutex
	// Sample number N is at index N % maxSampleCount.
	ring       []sample
	addedCount int
	// droppedThrough is the finishedAt of the last overwritten sample.
	droppedThrough time.Duration
}

// AdvanceTime precedes IsSelected in each turn of the loop. now is an elapsed time.
func (b *SampleBuffer) AdvanceTime(now time.Duration) {
	if now >= b.periodEnd {
		b.periodEnd = now + samplingPeriod
		b.periodSampleCount = 0
		b.maxSelected = math.MaxUint8
	}
}

// IsSelected reports whether the operation with the uniformly distributed value random must be passed to AddSample.
func (b *SampleBuffer) IsSelected(random uint8) bool { return random <= b.maxSelected }

// AddSample records an operation for which IsSelected has just returned true.
func (b *SampleBuffer) AddSample(subject *Subject, isWrite bool, now time.Duration) {
	added := sample{Subject: *subject, finishedAt: now, weight: 256 / (uint16(b.maxSelected) + 1), isWrite: isWrite}
	b.periodSampleCount++
	if b.periodSampleCount%samplesPerStep == 0 {
		b.maxSelected /= 2
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.ring) < maxSampleCount {
		b.ring = append(b.ring, added)
	} else {
		oldest := &b.ring[b.addedCount%maxSampleCount]
		b.droppedThrough = oldest.finishedAt
		*oldest = added
	}
	b.addedCount++
}

// copySamples returns the samples of the window that ends at the elapsed time now, in the memory of buffer, and the
// length of that window.
func (b *SampleBuffer) copySamples(buffer []sample, now time.Duration) (_ []sample, window time.Duration) {
	b.mutex.Lock()
	end := b.addedCount
	number := end - len(b.ring)
	windowStart := max(now-sampleWindow, b.droppedThrough)
	b.mutex.Unlock()
	if cap(buffer) < end-number {
		buffer = make([]sample, 0, end-number)
	}
	buffer = buffer[:0]
	for number < end {
		b.mutex.Lock()
		number = max(number, b.addedCount-len(b.ring))
		for chunkEnd := min(end, number+readChunkLength); number < chunkEnd; number++ {
			if stored := &b.ring[number%maxSampleCount]; stored.finishedAt >= windowStart {
				buffer = append(buffer, *stored)
			}
		}
		b.mutex.Unlock()
	}
	return buffer, max(now-windowStart, time.Millisecond)
}
