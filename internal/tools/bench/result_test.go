package bench

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"
)

func TestQuantilesCountFailuresAsInfinite(t *testing.T) {
	var histogram Histogram
	if actual := histogram.getPercentiles(); actual != (Percentiles{}) {
		t.Errorf("percentiles without samples are %+v", actual)
	}
	for microseconds := range 990 {
		histogram.addDuration(time.Duration(microseconds+1) * time.Microsecond)
	}
	for range 10 {
		histogram.addDuration(infiniteDuration)
	}
	encoded, err := json.Marshal(&histogram)
	var decoded Histogram
	if err != nil || json.Unmarshal(encoded, &decoded) != nil {
		t.Fatalf("encoding is %s, with error %v", encoded, err)
	}
	expected := Percentiles{Count: 1000, P50: 0.5, P99: 0.99, P999: InfiniteMilliseconds, Max: InfiniteMilliseconds}
	if actual := decoded.getPercentiles(); actual != expected {
		t.Errorf("percentiles are %+v; expected %+v", actual, expected)
	}
	decoded.addDuration(infiniteDuration)
	if actual := decoded.getPercentiles().P99; actual != InfiniteMilliseconds {
		t.Errorf("p99 with 11 failures in 1,001 samples is %v", actual)
	}
}

func FuzzDecodeResult(f *testing.F) {
	seed := &Result{
		FormatVersion: resultFormatVersion, Settings: Settings{ProcessCount: 1, DurationSeconds: 1}, ProcessIndexes: []int{0},
		Scans: []ScanResult{{Outcomes: map[int]ScanOutcome{0: {RowCount: 1}}}},
	}
	seed.Reads.Remote.addDuration(time.Millisecond)
	seed.Timeline.getSecond(0).addLatency(time.Millisecond)
	encoded, err := json.Marshal(seed)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		result, err := decodeResult(data)
		if err != nil {
			return
		}
		if merged, err := MergeResults([]*Result{result}); err == nil {
			if _, err := json.Marshal(merged.BuildReport()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// One of 72 processes of the main job sends 320,000 requests a second for 300 s. Here their latencies
// are spread from 100 microseconds to the timeout, which fills more buckets than a real run does.
func TestResultsOfFullPeakAreSmallAndMerge(t *testing.T) {
	const processCount, rate, seconds = 72, 320_000, 300
	random := rand.New(rand.NewPCG(1, 2))
	drawCount := func(mean float64) int64 { return int64(max(0, mean+random.NormFloat64()*math.Sqrt(mean))) }
	result := &Result{FormatVersion: resultFormatVersion, Settings: Settings{ProcessCount: processCount}}
	reads, writes := &result.Reads, &result.Writes
	for _, histogram := range []*Histogram{
		&reads.InRegion, &reads.Remote, &writes.InRegion, &writes.Remote, &result.SendDelay,
	} {
		for microseconds := int64(100); microseconds < 5e6; microseconds += 1 + microseconds/1024 {
			if err := histogram.getFinite().RecordValues(microseconds, drawCount(rate*seconds/10_000)); err != nil {
				t.Fatal(err)
			}
		}
	}
	for second := range time.Duration(seconds) {
		for bucket := 58; bucket < 308; bucket++ {
			result.Timeline.getSecond(second * time.Second).LatencyCounts[bucket] = uint32(drawCount(rate / 250))
		}
	}
	encoded, err := json.Marshal(result)
	t.Logf("the result has %d bytes", len(encoded))
	if err != nil || len(encoded) > 280_000 {
		t.Fatalf("the result has %d bytes, with error %v; expected at most 280,000", len(encoded), err)
	}
	decoded, err := decodeResult(encoded)
	if err != nil || !reflect.DeepEqual(decoded.BuildReport(), result.BuildReport()) {
		t.Fatalf("decoding changed the report, with error %v", err)
	}
	var results []*Result
	for index := processCount - 1; index >= 0; index-- {
		process := *decoded
		process.ProcessIndexes = []int{index}
		process.Generators = []GeneratorReport{{ProcessIndex: index, CPUCores: float64(index)}}
		results = append(results, &process)
	}
	merged, err := MergeResults(results)
	if err != nil {
		t.Fatal(err)
	}
	report := merged.BuildReport()
	if report.RequestCount != processCount*result.BuildReport().RequestCount || report.Generators[71].CPUCores != 71 {
		t.Fatalf("the merged report has %d requests and the generators %+v", report.RequestCount, report.Generators)
	}
}

func TestCountAboveIncludesFailures(t *testing.T) {
	var histogram Histogram
	for _, duration := range []time.Duration{time.Millisecond, 50 * time.Millisecond, 51 * time.Millisecond, time.Second, infiniteDuration} {
		histogram.addDuration(duration)
	}
	if actual := histogram.CountAbove(50 * time.Millisecond); actual != 3 {
		t.Errorf("%d samples exceed 50 ms; expected 3", actual)
	}
}
