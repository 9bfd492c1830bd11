package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"
)

const (
	resultFormatVersion = 2
	maxExampleCount     = 10
)

// Settings are what all processes of a run have in common.
type Settings struct {
	// WorkloadHash covers the workload with its overrides.
	WorkloadHash         string  `json:"workload_hash"`
	Seed                 int64   `json:"seed"`
	KeyCount             int64   `json:"key_count"`
	BaseRate             float64 `json:"base_rate"`
	WarmupSeconds        float64 `json:"warmup_s"`
	DurationSeconds      float64 `json:"duration_s"`
	RegionCount          int     `json:"region_count"`
	ClientCount          int     `json:"client_count"`
	ClientsPerConnection int     `json:"clients_per_connection"`
	InFlight             int     `json:"in_flight"`
	ProcessCount         int     `json:"process_count"`
	IsLoadOnly           bool    `json:"load_only"`
	HasUndividedScans    bool    `json:"undivided_scans"`
}

// Traffic measures the reads or the writes of a run.
type Traffic struct {
	// InRegion and Remote have one sample for each request that arrived in the
	// measured time.
	InRegion Histogram `json:"in_region"`
	Remote   Histogram `json:"remote"`
	// AchievedCount counts the successful answers in the measured time.
	AchievedCount int64 `json:"achieved_count"`
}

// Counts are the outcomes of requests that are reported as they are.
type Counts struct {
	WarmupErrorCount       int64 `json:"warmup_error_count"`
	ConflictCount          int64 `json:"conflict_count"`
	RejectedIncrementCount int64 `json:"rejected_increment_count"`
	SkippedDeleteCount     int64 `json:"skipped_delete_count"`
	WrongAnswerCount       int64 `json:"wrong_answer_count"`
	// ErrorCounts divides the measured errors by cause.
	ErrorCounts map[string]int64 `json:"error_counts,omitempty"`
	// The examples are the first few distinct messages.
	ErrorExamples       []string `json:"error_examples,omitempty"`
	WrongAnswerExamples []string `json:"wrong_answer_examples,omitempty"`
}

// Measurements are the counters and histograms of requests.
type Measurements struct {
	Counts
	Reads  Traffic `json:"reads"`
	Writes Traffic `json:"writes"`
	// SendDelay runs from a scheduled arrival to the call of Submit.
	SendDelay Histogram `json:"send_delay"`
	// Timeline is empty without Options.HasTimeline.
	Timeline Timeline `json:"timeline,omitempty"`
}

// ScanOutcome is the outcome of one scan, or of one process's part of it.
type ScanOutcome struct {
	RowCount  uint64        `json:"row_count"`
	Duration  time.Duration `json:"duration_ns"`
	HasFailed bool          `json:"failed,omitempty"`
	// StableCount and ExpectedStableCount cover the keys that processes have divided. No process knows how
	// many stable keys its own range has, so only the sums over all processes must be equal.
	StableCount         uint64 `json:"stable_count,omitempty"`
	ExpectedStableCount uint64 `json:"expected_stable_count,omitempty"`
}

func (o *ScanOutcome) addPart(part ScanOutcome) {
	o.RowCount += part.RowCount
	o.Duration = max(o.Duration, part.Duration)
	o.HasFailed = o.HasFailed || part.HasFailed
	o.StableCount += part.StableCount
	o.ExpectedStableCount += part.ExpectedStableCount
}

// ScanResult holds the scans of one entry of the workload, by sequence number.
type ScanResult struct {
	Prefix   string              `json:"prefix"`
	Period   time.Duration       `json:"period_ns"`
	Outcomes map[int]ScanOutcome `json:"outcomes"`
}

// Result holds the raw measurements of one or more processes of a run.
type Result struct {
	FormatVersion  int               `json:"format_version"`
	WorkloadName   string            `json:"workload"`
	Overrides      map[string]string `json:"overrides"`
	Settings       Settings          `json:"settings"`
	ProcessIndexes []int             `json:"process_indexes"`
	LoadedKeyCount uint64            `json:"loaded_key_count"`
	LoadDuration   time.Duration     `json:"load_duration_ns"`
	Measurements
	// CutLags has one element per writer region.
	CutLags        []Histogram   `json:"cut_lags"`
	MaxWriteOutage time.Duration `json:"max_write_outage_ns"`
	Scans          []ScanResult  `json:"scans"`
	// Generators has one element per process.
	Generators []GeneratorReport `json:"generators"`
}

func appendExamples(examples []string, messages ...string) []string {
	for _, message := range messages {
		if len(examples) < maxExampleCount && !slices.Contains(examples, message) {
			examples = append(examples, message)
		}
	}
	return examples
}

func (c *Counts) addErrors(cause string, count int64) {
	if c.ErrorCounts == nil {
		c.ErrorCounts = map[string]int64{}
	}
	c.ErrorCounts[cause] += count
}

func (c *Counts) getErrorCount() (errorCount int64) {
	for _, count := range c.ErrorCounts {
		errorCount += count
	}
	return errorCount
}

func (t *Traffic) addTraffic(other *Traffic) {
	t.InRegion.addHistogram(&other.InRegion)
	t.Remote.addHistogram(&other.Remote)
	t.AchievedCount += other.AchievedCount
}

func (m *Measurements) addMeasurements(other *Measurements) {
	m.Reads.addTraffic(&other.Reads)
	m.Writes.addTraffic(&other.Writes)
	m.SendDelay.addHistogram(&other.SendDelay)
	m.Timeline.addTimeline(other.Timeline)
	m.WarmupErrorCount += other.WarmupErrorCount
	m.ConflictCount += other.ConflictCount
	m.RejectedIncrementCount += other.RejectedIncrementCount
	m.SkippedDeleteCount += other.SkippedDeleteCount
	m.WrongAnswerCount += other.WrongAnswerCount
	for cause, count := range other.ErrorCounts {
		m.addErrors(cause, count)
	}
	m.ErrorExamples = appendExamples(m.ErrorExamples, other.ErrorExamples...)
	m.WrongAnswerExamples = appendExamples(m.WrongAnswerExamples, other.WrongAnswerExamples...)
}

// addOutcome combines part with the other parts of scan number.
func (s *ScanResult) addOutcome(number int, part ScanOutcome) {
	if s.Outcomes == nil {
		s.Outcomes = map[int]ScanOutcome{}
	}
	known := s.Outcomes[number]
	known.addPart(part)
	s.Outcomes[number] = known
}

// checkDividedScans counts each scan that has omitted a stable key as a wrong answer. r covers all processes.
func (r *Result) checkDividedScans() {
	for _, scan := range r.Scans {
		for _, number := range slices.Sorted(maps.Keys(scan.Outcomes)) {
			outcome := scan.Outcomes[number]
			if !outcome.HasFailed && outcome.StableCount != outcome.ExpectedStableCount {
				r.addWrongAnswer(fmt.Sprintf("scan %d of %q", number, scan.Prefix),
					fmt.Errorf("the processes read %d stable keys; expected %d", outcome.StableCount, outcome.ExpectedStableCount))
			}
		}
	}
}

// MergeResults combines the results of all processes of one run.
func MergeResults(results []*Result) (*Result, error) {
	if len(results) == 0 {
		return nil, errors.New("there is no result to merge")
	}
	first := results[0]
	merged := &Result{
		FormatVersion: resultFormatVersion, WorkloadName: first.WorkloadName, Overrides: map[string]string{}, Settings: first.Settings,
		CutLags: make([]Histogram, len(first.CutLags)), Scans: make([]ScanResult, len(first.Scans)),
	}
	for number, result := range results {
		if result.Settings != first.Settings || len(result.CutLags) != len(first.CutLags) || len(result.Scans) != len(first.Scans) {
			return nil, fmt.Errorf("result %d has settings %+v, but result 1 has %+v", number+1, result.Settings, first.Settings)
		}
		merged.addResult(result)
	}
	slices.Sort(merged.ProcessIndexes)
	isComplete := len(merged.ProcessIndexes) == merged.Settings.ProcessCount
	for expected, index := range merged.ProcessIndexes {
		isComplete = isComplete && index == expected
	}
	if !isComplete {
		return nil, fmt.Errorf("the results have process indexes %v; each of 0 to %d is required once", merged.ProcessIndexes, merged.Settings.ProcessCount-1)
	}
	merged.checkDividedScans()
	slices.SortFunc(merged.Generators, func(left, right GeneratorReport) int {
		return left.ProcessIndex - right.ProcessIndex
	})
	return merged, nil
}

func (r *Result) addResult(other *Result) {
	maps.Copy(r.Overrides, other.Overrides)
	r.ProcessIndexes = append(r.ProcessIndexes, other.ProcessIndexes...)
	r.Generators = append(r.Generators, other.Generators...)
	r.LoadedKeyCount += other.LoadedKeyCount
	r.LoadDuration = max(r.LoadDuration, other.LoadDuration)
	r.MaxWriteOutage = max(r.MaxWriteOutage, other.MaxWriteOutage)
	r.addMeasurements(&other.Measurements)
	for region := range other.CutLags {
		r.CutLags[region].addHistogram(&other.CutLags[region])
	}
	for index, scan := range other.Scans {
		r.Scans[index].Prefix, r.Scans[index].Period = scan.Prefix, scan.Period
		for number, outcome := range scan.Outcomes {
			r.Scans[index].addOutcome(number, outcome)
		}
	}
}

// ReadResult reads a file that holds a Result as JSON.
func ReadResult(path string) (*Result, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read result: %w", err)
	}
	result, err := decodeResult(data)
	if err != nil {
		return nil, fmt.Errorf("%s is not a file written by --result-file: %w", path, err)
	}
	return result, nil
}

func decodeResult(data []byte) (*Result, error) {
	result := new(Result)
	if err := json.Unmarshal(data, result); err != nil {
		return nil, err
	}
	if result.FormatVersion < 1 || result.FormatVersion > resultFormatVersion {
		return nil, fmt.Errorf("format_version is %d; expected 1 to %d", result.FormatVersion, resultFormatVersion)
	}
	return result, nil
}
