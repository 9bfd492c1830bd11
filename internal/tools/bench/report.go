package bench

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Milliseconds is a duration in a report.
type Milliseconds float64

// InfiniteMilliseconds stands for infinity, which JSON lacks. Unlike null, it fails
// a script's comparison with a limit.
const InfiniteMilliseconds Milliseconds = 1e9

func convertDuration(duration time.Duration) Milliseconds {
	return min(Milliseconds(duration.Microseconds())/1000, InfiniteMilliseconds)
}

func (m Milliseconds) String() string {
	if m == InfiniteMilliseconds {
		return "infinite"
	}
	return strconv.FormatFloat(float64(m), 'f', 2, 64) + " ms"
}

// Percentiles summarize a histogram. They are 0 if Count is 0.
type Percentiles struct {
	Count int64        `json:"count"`
	P50   Milliseconds `json:"p50_ms"`
	P99   Milliseconds `json:"p99_ms"`
	P999  Milliseconds `json:"p999_ms"`
	Max   Milliseconds `json:"max_ms"`
}

// ScanReport summarizes the scans of one entry of the workload.
type ScanReport struct {
	Prefix        string      `json:"prefix"`
	RowCount      uint64      `json:"row_count"`
	MaxRowCount   uint64      `json:"max_row_count"`
	RowsPerSecond float64     `json:"rows_per_s"`
	Duration      Percentiles `json:"duration"`
	LateCount     int64       `json:"late_count"`
	ErrorCount    int64       `json:"error_count"`
}

// Report is the summary of a Result. README.md defines its fields.
type Report struct {
	WritesPerSecond        float64      `json:"writes_per_s"`
	ReadsPerSecond         float64      `json:"reads_per_s"`
	OfferedWritesPerSecond float64      `json:"offered_writes_per_s"`
	OfferedReadsPerSecond  float64      `json:"offered_reads_per_s"`
	WriteP99               Milliseconds `json:"write_p99_ms"`
	ReadP99                Milliseconds `json:"read_p99_ms"`
	CutLagP99              Milliseconds `json:"cut_lag_p99_ms"`
	MaxWriteOutage         Milliseconds `json:"max_write_outage_ms"`
	LateScanCount          int64        `json:"late_scan_count"`
	RequestCount           int64        `json:"request_count"`
	ErrorCount             int64        `json:"error_count"`
	ErrorShare             float64      `json:"error_share"`
	Counts

	InRegionWrites Percentiles       `json:"in_region_writes"`
	RemoteWrites   Percentiles       `json:"remote_writes"`
	InRegionReads  Percentiles       `json:"in_region_reads"`
	RemoteReads    Percentiles       `json:"remote_reads"`
	SendDelay      Percentiles       `json:"send_delay"`
	CutLags        []Percentiles     `json:"cut_lag_by_region"`
	Scans          []ScanReport      `json:"scans"`
	Timeline       []SecondReport    `json:"timeline,omitempty"`
	Generators     []GeneratorReport `json:"generators,omitempty"`

	LoadedKeyCount uint64            `json:"loaded_key_count"`
	LoadSeconds    float64           `json:"load_s"`
	WorkloadName   string            `json:"workload"`
	Overrides      map[string]string `json:"overrides"`
	Settings       Settings          `json:"settings"`
	ProcessIndexes []int             `json:"process_indexes"`
}

func (h *Histogram) getPercentiles() Percentiles {
	getMilliseconds := func(share float64) Milliseconds { return convertDuration(h.getQuantile(share)) }
	return Percentiles{h.getCount(), getMilliseconds(0.5), getMilliseconds(0.99), getMilliseconds(0.999), getMilliseconds(1)}
}

// computeRate rounds to three decimals.
func computeRate(count, seconds float64) float64 {
	if seconds < 1e-9 {
		return 0
	}
	return math.Round(1000*count/seconds) / 1000
}

// BuildReport summarizes r.
func (r *Result) BuildReport() *Report {
	report := &Report{
		Counts:         r.Counts,
		MaxWriteOutage: convertDuration(r.MaxWriteOutage),
		InRegionWrites: r.Writes.InRegion.getPercentiles(),
		RemoteWrites:   r.Writes.Remote.getPercentiles(),
		InRegionReads:  r.Reads.InRegion.getPercentiles(),
		RemoteReads:    r.Reads.Remote.getPercentiles(),
		SendDelay:      r.SendDelay.getPercentiles(),
		Scans:          []ScanReport{},
		Timeline:       r.Timeline.buildReport(),
		Generators:     r.Generators,
		LoadedKeyCount: r.LoadedKeyCount,
		LoadSeconds:    r.LoadDuration.Round(time.Millisecond).Seconds(),
		WorkloadName:   r.WorkloadName,
		Overrides:      r.Overrides,
		Settings:       r.Settings,
		ProcessIndexes: r.ProcessIndexes,
	}
	seconds := r.Settings.DurationSeconds
	writeCount, readCount := report.InRegionWrites.Count+report.RemoteWrites.Count, report.InRegionReads.Count+report.RemoteReads.Count
	report.WritesPerSecond = computeRate(float64(r.Writes.AchievedCount), seconds)
	report.ReadsPerSecond = computeRate(float64(r.Reads.AchievedCount), seconds)
	report.OfferedWritesPerSecond = computeRate(float64(writeCount), seconds)
	report.OfferedReadsPerSecond = computeRate(float64(readCount), seconds)
	report.WriteP99, report.ReadP99 = report.InRegionWrites.P99, report.InRegionReads.P99
	report.RequestCount = writeCount + readCount
	report.ErrorCount = r.getErrorCount()
	report.ErrorShare = float64(report.ErrorCount) / float64(max(report.RequestCount, 1))
	for region := range r.CutLags {
		report.CutLags = append(report.CutLags, r.CutLags[region].getPercentiles())
		report.CutLagP99 = max(report.CutLagP99, report.CutLags[region].P99)
	}
	for index := range r.Scans {
		report.Scans = append(report.Scans, r.Scans[index].buildReport())
		report.LateScanCount += report.Scans[index].LateCount
	}
	return report
}

func (s *ScanResult) buildReport() ScanReport {
	report := ScanReport{Prefix: s.Prefix}
	var durations Histogram
	var totalDuration time.Duration
	for _, outcome := range s.Outcomes {
		report.RowCount += outcome.RowCount
		report.MaxRowCount = max(report.MaxRowCount, outcome.RowCount)
		totalDuration += outcome.Duration
		if outcome.HasFailed {
			report.ErrorCount++
			outcome.Duration = infiniteDuration
		}
		if outcome.Duration > getScanTimeLimit(s.Period) {
			report.LateCount++
		}
		durations.addDuration(outcome.Duration)
	}
	report.Duration, report.RowsPerSecond = durations.getPercentiles(), computeRate(float64(report.RowCount), totalDuration.Seconds())
	return report
}

// FormatText returns the report as a readable summary.
func (r *Report) FormatText() string {
	var text strings.Builder
	settings := r.Settings
	fmt.Fprintf(&text, "Workload:  %s (keys %d, regions %d, clients %d, processes %d of %d)\n",
		r.WorkloadName, settings.KeyCount, settings.RegionCount, settings.ClientCount, len(r.ProcessIndexes), settings.ProcessCount)
	if len(r.Overrides) > 0 {
		text.WriteString("Overrides:")
		for _, flag := range slices.Sorted(maps.Keys(r.Overrides)) {
			fmt.Fprintf(&text, " --%s=%s", flag, r.Overrides[flag])
		}
		text.WriteString("\n")
	}
	if r.LoadedKeyCount > 0 {
		fmt.Fprintf(&text, "Load:      %d keys in %.1f s\n", r.LoadedKeyCount, r.LoadSeconds)
	}
	if !settings.IsLoadOnly {
		r.writeTraffic(&text)
	}
	return text.String()
}

func (r *Report) writeTraffic(text *strings.Builder) {
	fmt.Fprintf(text, "Writes:    %.0f/s of %.0f/s offered; %d conflicts, %d rejected increments, %d skipped deletes\n",
		r.WritesPerSecond, r.OfferedWritesPerSecond, r.ConflictCount, r.RejectedIncrementCount, r.SkippedDeleteCount)
	fmt.Fprintf(text, "Reads:     %.0f/s of %.0f/s offered\n\n", r.ReadsPerSecond, r.OfferedReadsPerSecond)
	const rowFormat = "%-18s %12v %12v %12v %12v %12v\n"
	fmt.Fprintf(text, rowFormat, "", "count", "p50", "p99", "p99.9", "max")
	writeRow := func(name string, row Percentiles) {
		if row.Count > 0 {
			fmt.Fprintf(text, rowFormat, name, row.Count, row.P50, row.P99, row.P999, row.Max)
		}
	}
	writeRow("in-region writes", r.InRegionWrites)
	writeRow("remote writes", r.RemoteWrites)
	writeRow("in-region reads", r.InRegionReads)
	writeRow("remote reads", r.RemoteReads)
	writeRow("send delay", r.SendDelay)
	for region, lag := range r.CutLags {
		writeRow(fmt.Sprintf("cut lag, region %d", region), lag)
	}
	text.WriteString("\n")
	for _, scan := range r.Scans {
		fmt.Fprintf(text, "Scan %q: %d scans, %d rows, %.0f rows/s, p50 %v, max %v, %d late, %d failed\n",
			scan.Prefix, scan.Duration.Count, scan.RowCount, scan.RowsPerSecond, scan.Duration.P50, scan.Duration.Max, scan.LateCount, scan.ErrorCount)
	}
	r.writeGenerators(text)
	fmt.Fprintf(text, "Longest write outage: %v\n", r.MaxWriteOutage)
	fmt.Fprintf(text, "Errors: %d of %d requests (%.4f%%), and %d during warm-up\n", r.ErrorCount, r.RequestCount, 100*r.ErrorShare, r.WarmupErrorCount)
	for _, example := range r.ErrorExamples {
		fmt.Fprintf(text, "  %s\n", example)
	}
	fmt.Fprintf(text, "Wrong answers: %d\n", r.WrongAnswerCount)
	for _, example := range r.WrongAnswerExamples {
		fmt.Fprintf(text, "  %s\n", example)
	}
}
