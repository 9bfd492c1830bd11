package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
)

const (
	// putKeyCount is a multiple of the 94 first bytes, which spread the keys over the cells.
	putKeyCount       = 4 * 94
	capacityDuration  = 5 * time.Second
	normalLoadSeconds = 2
	recoverySeconds   = 4
	// The closed loop has closedLoopBytes in flight, and at most maxClosedLoopCount puts.
	closedLoopBytes    = 12 << 20
	maxClosedLoopCount = 12 << 10
	modestRate         = 200
	// One in refusalSampleInterval refusals is timed.
	refusalSampleInterval = 16
)

// putSecond holds the results of the puts that were due in one second.
type putSecond struct {
	served, refused []time.Duration
	failedCount     int
	// completedCount counts the successful results that arrived in this second.
	completedCount int
}

// putSender sends uniform puts through one client.
type putSender struct {
	store   *client.Client
	keys    [][]byte
	value   []byte
	pending sync.WaitGroup

	mutex   sync.Mutex
	start   time.Time
	seconds map[int]*putSecond
}

func (e *environment) newPutSender(clientIndex, valueBytes int) (*putSender, error) {
	store, err := e.connectClient(clientIndex)
	sender := &putSender{store: store, value: buildValue(valueBytes)}
	for index := range putKeyCount {
		sender.keys = append(sender.keys, fmt.Appendf(nil, "%c/%d", '!'+index%94, index))
	}
	return sender, err
}

// getSecond requires the mutex.
func (s *putSender) getSecond(instant time.Time) *putSecond {
	index := int(instant.Sub(s.start) / time.Second)
	if s.seconds[index] == nil {
		s.seconds[index] = new(putSecond)
	}
	return s.seconds[index]
}

func (s *putSender) buildPut() cutlinev1.Operation {
	key := s.keys[rand.IntN(len(s.keys))]
	return cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: key, Value: s.value}
}

// newPutProbes returns rate puts per second like those of s.
func (s *putSender) newPutProbes(rate float64) probePattern {
	batchSize := 1 + int(rate*probeInterval.Seconds())
	return probePattern{
		interval:       time.Duration(float64(batchSize) / rate * float64(time.Second)),
		batchSize:      batchSize,
		buildOperation: func(int) *cutlinev1.Operation { return new(s.buildPut()) },
	}
}

// submitPut measures from dueAt. Until repeatUntil, each result starts another put.
func (s *putSender) submitPut(dueAt, repeatUntil time.Time) {
	put := s.buildPut()
	s.pending.Add(1)
	s.store.SubmitBorrowing(&put, 0, func(result *cutlinev1.Result) {
		defer s.pending.Done()
		now := time.Now()
		s.recordResult(result.Error, dueAt, now)
		if now.Before(repeatUntil) {
			s.submitPut(now, repeatUntil)
		}
	})
}

func (s *putSender) recordResult(failure *cutlinev1.Error, dueAt, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	second := s.getSecond(dueAt)
	if failure == nil {
		second.served = append(second.served, now.Sub(dueAt))
		s.getSecond(now).completedCount++
		return
	}
	if failure.Code.IsRefusal() && second.failedCount%refusalSampleInterval == 0 {
		second.refused = append(second.refused, now.Sub(dueAt))
	}
	second.failedCount++
}

func (s *putSender) runClosedLoop(start time.Time, inFlightCount int) {
	s.start = start
	s.seconds = map[int]*putSecond{}
	for range inFlightCount {
		s.submitPut(start, start.Add(capacityDuration))
	}
	s.pending.Wait()
}

// runOpenLoop sends at each of rates for one second.
func (s *putSender) runOpenLoop(ctx context.Context, start time.Time, rates []float64) {
	s.start = start
	s.seconds = map[int]*putSecond{}
	for offset := 0.0; offset < float64(len(rates)); offset += rand.ExpFloat64() / rates[int(offset)] {
		dueAt := start.Add(time.Duration(offset * float64(time.Second)))
		if time.Until(dueAt) > 0 && !sleepUntil(ctx, dueAt.Add(time.Millisecond/2)) {
			break
		}
		s.submitPut(dueAt, time.Time{})
	}
	s.pending.Wait()
}

// mergeSeconds returns the sum of the seconds in [first, end).
func mergeSeconds(senders []*putSender, first, end int) (total putSecond) {
	for _, sender := range senders {
		for index, second := range sender.seconds {
			if first <= index && index < end {
				total.served = append(total.served, second.served...)
				total.refused = append(total.refused, second.refused...)
				total.failedCount += second.failedCount
				total.completedCount += second.completedCount
			}
		}
	}
	return total
}

// measurePutCapacity omits the first second of a closed loop from its rate.
func (e *environment) measurePutCapacity(senders []*putSender) (rate float64, failedCount int) {
	inFlightCount := min(closedLoopBytes/max(e.valueBytes, 1), maxClosedLoopCount)
	start := time.Now()
	var running sync.WaitGroup
	for _, sender := range senders {
		running.Go(func() { sender.runClosedLoop(start, max(1, inFlightCount/len(senders))) })
	}
	running.Wait()
	end := int(capacityDuration.Seconds())
	rate = float64(mergeSeconds(senders, 1, end).completedCount) / float64(end-1)
	return rate, mergeSeconds(senders, 0, end).failedCount
}

// measurePutOverload offers a third of the capacity, then loadFactor times the capacity, then a third again. A
// modest client sends a few small puts throughout. The puts of a probe count towards the goodput.
func measurePutOverload(ctx context.Context, e *environment) (string, error) {
	if err := e.startCluster(ctx, provision.Plan{}); err != nil {
		return "", err
	}
	var senders []*putSender
	for index := range e.clientCount + 1 {
		sender, err := e.newPutSender(index, e.valueBytes)
		if err != nil {
			return "", err
		}
		defer func() { _ = sender.store.Close() }()
		senders = append(senders, sender)
	}
	greedy, modest := senders[:e.clientCount], senders[e.clientCount:]
	modest[0].value = buildValue(128)
	capacity, closedLoopFailedCount := e.measurePutCapacity(greedy)
	overloadEnd := normalLoadSeconds + int(e.duration.Seconds())
	var greedyRates, modestRates []float64
	for second := range overloadEnd + recoverySeconds {
		factor := 1.0 / 3
		if normalLoadSeconds <= second && second < overloadEnd {
			factor = cmp.Or(e.loadFactor, defaultLoadFactor)
		}
		greedyRates = append(greedyRates, factor*capacity/float64(len(greedy)))
		modestRates = append(modestRates, modestRate)
	}
	var probes probeResults
	used, err := e.measureUsage(ctx, func() error {
		start := time.Now()
		var running sync.WaitGroup
		for _, sender := range greedy {
			running.Go(func() { sender.runOpenLoop(ctx, start, greedyRates) })
		}
		running.Go(func() { modest[0].runOpenLoop(ctx, start, modestRates) })
		// A probe with much less than an equal share would be exempt from refusals.
		pattern := greedy[0].newPutProbes(capacity / float64(len(greedy)+nodeCount))
		err := e.sendProbes(ctx, start.Add(normalLoadSeconds*time.Second), pattern, &probes)
		running.Wait()
		return errors.Join(err, ctx.Err())
	})
	if err != nil {
		return "", err
	}
	for index := range greedyRates {
		second := mergeSeconds(greedy, index, index+1)
		light := mergeSeconds(modest, index, index+1)
		fmt.Printf("Second %d: goodput %d, p99 %.0f ms, %d failed; modest client: p50 %.0f ms, p99 %.0f ms\n",
			index, second.completedCount, getQuantile(second.served, 0.99), second.failedCount,
			getQuantile(light.served, 0.5), getQuantile(light.served, 0.99))
	}
	fmt.Printf("Probes: %d served (p50 %.0f ms, p99 %.0f ms), %d refused (p99 %.0f ms), %d unknown\n",
		len(probes.served), getQuantile(probes.served, 0.5), getQuantile(probes.served, 0.99),
		len(probes.refused), getQuantile(probes.refused, 0.99), probes.unknownCount)
	before := mergeSeconds(greedy, 0, normalLoadSeconds)
	during := mergeSeconds(greedy, normalLoadSeconds, overloadEnd)
	during.completedCount += len(probes.served)
	steady := mergeSeconds(greedy, normalLoadSeconds+3, overloadEnd)
	after := mergeSeconds(greedy, overloadEnd+2, overloadEnd+recoverySeconds)
	modestDuring := mergeSeconds(modest, normalLoadSeconds, overloadEnd)
	return fmt.Sprintf("capacity_per_s=%.0f closed_loop_failed=%d goodput_share=%.2f refusal_p99_ms=%.0f "+
		"steady_refusal_p99_ms=%.0f refused_probes=%d probe_refusal_p99_ms=%.0f "+
		"p99_before_ms=%.0f p99_after_ms=%.0f failed_after=%d "+
		"modest_p99_before_ms=%.0f modest_p99_ms=%.0f modest_failed=%d peak_mib=%.0f elections=%d",
		capacity, closedLoopFailedCount, float64(during.completedCount)/float64(overloadEnd-normalLoadSeconds)/capacity,
		getQuantile(during.refused, 0.99), getQuantile(steady.refused, 0.99),
		len(probes.refused), getQuantile(probes.refused, 0.99),
		getQuantile(before.served, 0.99), getQuantile(after.served, 0.99),
		after.failedCount, getQuantile(mergeSeconds(modest, 0, normalLoadSeconds).served, 0.99),
		getQuantile(modestDuring.served, 0.99), modestDuring.failedCount,
		used.peakResidentMiB, used.electionCount), nil
}
