package tracing

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestSamplesEstimateLowAndHighRates(t *testing.T) {
	const duration = 12 * time.Second
	longKey := strings.Repeat("k", MaxKeyBytes)
	for rate, tolerance := range map[int]float64{20: 0.01, 2000: 0.15, 500_000: 0.15} {
		var buffer SampleBuffer
		random := rand.New(rand.NewPCG(1, 2))
		for index := range rate * int(duration/time.Second) {
			now := time.Duration(index) * time.Second / time.Duration(rate)
			buffer.AdvanceTime(now)
			if buffer.IsSelected(uint8(random.Uint32())) {
				var subject Subject
				subject.SetKey([]byte(longKey + []string{"cold", "hot"}[min(index%4, 1)]))
				buffer.AddSample(&subject, false, now)
			}
		}
		sum := newLoadSum()
		samples, window := buffer.copySamples(nil, duration)
		for index := range samples {
			sum.addSample(&samples[index], window, new(directory.Directory))
		}
		keys := sum.buildResponse(10).Keys
		if len(keys) != 2 || len(buffer.ring) > maxSampleCount {
			t.Fatalf("at rate %d, %d samples have the keys %v", rate, len(buffer.ring), keys)
		}
		for index, share := range []float64{0.75, 0.25} {
			if expected := share * float64(rate); math.Abs(keys[index].ReadsPerS/expected-1) > tolerance {
				t.Errorf("key %d has the rate %.1f; expected %.1f", index, keys[index].ReadsPerS, expected)
			}
		}
	}
}

func addSlowOperation(log *SlowLog, duration, now time.Duration) {
	if log.IsSelected(duration, true, now) {
		log.AddOperation(&SlowOperation{Duration: duration}, now)
	}
}

func listDurations(log *SlowLog) (milliseconds []int64) {
	log.visitOperations(func(slow *SlowOperation) { milliseconds = append(milliseconds, slow.Duration.Milliseconds()) })
	return milliseconds
}

func TestSlowLogKeepsSlowestOfEachPeriod(t *testing.T) {
	var log SlowLog
	addSlowOperation(&log, MaxSlowThreshold, 0)
	addSlowOperation(&log, 40*time.Millisecond, 0)
	for _, milliseconds := range rand.New(rand.NewPCG(1, 2)).Perm(1000) {
		addSlowOperation(&log, time.Duration(milliseconds)*time.Millisecond, time.Hour)
	}
	expected := []int64{40, 999, 998, 997, 996, 995, 994, 993, 992}
	if actual := listDurations(&log); !slices.Equal(actual, expected) {
		t.Errorf("the log has the durations %v; expected %v", actual, expected)
	}
	for now := 2 * time.Hour; now < 3*time.Hour; now += time.Second {
		addSlowOperation(&log, 50*time.Millisecond, now)
	}
	expected = slices.Repeat([]int64{50}, (maxSlowPeriodCount+1)*slowestPerPeriod)
	if actual := listDurations(&log); !slices.Equal(actual, expected) {
		t.Errorf("the full log has %d durations up to %d ms", len(actual), slices.Max(actual))
	}
}

func TestSlowLogFollowsP99AndKeepsIncidents(t *testing.T) {
	var log SlowLog
	log.SetP99(time.Millisecond, 4*time.Millisecond)
	if !log.IsSelected(2*time.Millisecond, false, 0) || log.IsSelected(2*time.Millisecond, true, 0) {
		t.Error("2 ms must be slow only for a read, whose p99 is 1 ms")
	}
	addSlowOperation(&log, time.Second, 0)
	for now := time.Hour; now < 2*time.Hour; now += time.Second {
		addSlowOperation(&log, 5*time.Millisecond, now)
	}
	// The p99 of an overload does not raise the threshold above MaxSlowThreshold.
	log.SetP99(time.Second, time.Second)
	addSlowOperation(&log, 20*time.Millisecond, 3*time.Hour)
	addSlowOperation(&log, 40*time.Millisecond, 3*time.Hour)
	expected := []int64{5, 1000, 40}
	if actual := slices.Compact(listDurations(&log)); !slices.Equal(actual, expected) {
		t.Errorf("the log has the durations %v; expected %v", actual, expected)
	}
}

func TestFullRecorderDoesNotAllocate(t *testing.T) {
	var recorder Recorder
	var now time.Duration
	// AllocsPerRun first runs the function once, which fills both buffers.
	allocationCount := testing.AllocsPerRun(3, func() {
		for range maxSampleCount {
			now += time.Second
			recorder.Samples.AddSample(new(Subject), true, now)
			addSlowOperation(&recorder.Slow, time.Second, now)
		}
	})
	if allocationCount != 0 {
		t.Errorf("%d operations have made %v allocations", maxSampleCount, allocationCount)
	}
}
