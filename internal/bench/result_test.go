package bench

import (
	"encoding/json"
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
	f.Add([]byte(`{"format_version":1,"settings":{"process_count":1,"duration_s":1},"process_indexes":[0],
		"reads":{"remote":{"counts":{"5":2},"infinite_count":1}},"scans":[{"outcomes":{"0":{"row_count":1}}}]}`))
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
