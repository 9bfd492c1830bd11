package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/workload"
)

// The runs in these tests use the virtual time of testing/synctest.

const mixedWorkload = `{
  "key_count": 1200, "base_rate": 1000, "warmup_s": 1, "duration_s": 4, "region_count": 2,
  "client_count": 20, "clients_per_connection": 4,
  "classes": [
    {"key_template": "a/{region}/{tenant}/{id}", "key_share": 0.5, "id_order": "sequential", "keys_per_tenant": 10, "tenant_skew": 3,
     "transient_share": 0.2, "value": {"median_bytes": 40, "sigma": 0.5, "compressible_share": 0.5}, "list_limit": 8,
     "mix": {"get": 30, "list": 5, "put": 5, "cas": 5, "insert": 5, "delete": 5}, "read_theta": 1, "write_theta": 1.2,
     "recent_share": 0.3, "remote_share": 0.2, "hot_spot": {"request_share": 0.1, "key_count": 5000, "period_s": 1}},
    {"key_template": "b/{region}/{id}", "key_share": 0.25, "value": {"median_bytes": 20},
     "mix": {"get": 10, "list": 5, "insert": 5, "delete": 5}, "recent_share": 0.5},
    {"key_template": "c/{region}/{tenant}/{id}", "key_share": 0.25, "keys_per_tenant": 5, "counter_limit": 2,
     "mix": {"get": 5, "list": 5, "increment": 10}}
  ],
  "scans": [{"prefix": "c/", "period_s": 2}, {"prefix": "a/{region}/{tenant}/", "cut_age_s": 2, "period_s": 0.5}]
}`

const putWorkload = `{"key_count": 100, "base_rate": 500, "duration_s": 10, "region_count": 2, "client_count": 2,
  "classes": [{"key_template": "k/{region}/{id}", "key_share": 1, "value": {"median_bytes": 16}, "mix": {"put": 1}}]}`

func newOptions(t testing.TB, source string) Options {
	t.Helper()
	parsed, err := workload.Parse([]byte(source))
	if err != nil {
		t.Fatal(err)
	}
	return Options{Workload: parsed, ProcessCount: 1}
}

func runWorkload(t testing.TB, store Store, options Options) *Report {
	t.Helper()
	result, err := Run(t.Context(), store, options)
	if err != nil {
		t.Fatal(err)
	}
	return result.BuildReport()
}

func loadWorkload(t testing.TB, store Store, source string) Options {
	t.Helper()
	options := newOptions(t, source)
	options.LoadOnly = true
	runWorkload(t, store, options)
	options.LoadOnly, options.SkipLoad = false, true
	return options
}

func checkClean(t *testing.T, report *Report) {
	t.Helper()
	if report.WrongAnswerCount != 0 || report.ErrorCount != 0 || report.LateScanCount != 0 {
		t.Fatalf("%d wrong answers %q, %d errors %q, %d late scans", report.WrongAnswerCount, report.WrongAnswerExamples,
			report.ErrorCount, report.ErrorExamples, report.LateScanCount)
	}
}

func checkNear[T ~float64 | ~int64](t *testing.T, name string, actual, expected T, tolerance float64) {
	t.Helper()
	if math.Abs(float64(actual-expected)) > tolerance*float64(expected) {
		t.Errorf("%s is %v; expected %v within %v%%", name, actual, expected, 100*tolerance)
	}
}

// newJitteredStore reorders operations with delays of up to 50 ms.
func newJitteredStore(store *fakeStore) Store {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	return delayedStore{store, func(*cutlinev1.Operation) time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		return time.Duration(random.Int64N(int64(50 * time.Millisecond)))
	}}
}

func TestRunReportsTheMix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFakeStore()
		store.pageRows, store.splitKeys = 3, [][]byte{[]byte("c/r00/8"), []byte("c/r01")}
		report := runWorkload(t, store, newOptions(t, mixedWorkload))
		checkClean(t, report)
		checkNear(t, "offered reads", report.OfferedReadsPerSecond, 600, 0.07)
		checkNear(t, "offered writes", report.OfferedWritesPerSecond+float64(report.SkippedDeleteCount)/4, 400, 0.07)
		checkNear(t, "remote writes", report.RemoteWrites.Count, 80, 0.3)
		checkNear(t, "rejected increments", report.RejectedIncrementCount, 133, 0.3)
		checkNear(t, "achieved writes", report.WritesPerSecond, report.OfferedWritesPerSecond-float64(report.RejectedIncrementCount+report.ConflictCount)/4, 0.001)
		if report.LoadedKeyCount != 1200 || report.Scans[0].RowCount != 600 || report.Scans[0].Duration.Count != 2 || report.Scans[1].Duration.Count != 8 {
			t.Errorf("loaded %d keys, with scans %+v", report.LoadedKeyCount, report.Scans)
		}
		if store.groupCounts[0] != 4 || store.groupCounts[1] != 4 {
			t.Errorf("connections are %v; expected 3 groups and 1 cut reader per region", store.groupCounts)
		}
	})
}

func TestSeedDeterminesArrivals(t *testing.T) {
	countRequests := func(seed int64) (count int64) {
		synctest.Test(t, func(t *testing.T) {
			options := newOptions(t, putWorkload)
			options.Workload.Seed = seed
			count = runWorkload(t, newFakeStore(), options).RequestCount
		})
		return count
	}
	if first, repeated, other := countRequests(1), countRequests(1), countRequests(2); first != repeated || first == other {
		t.Fatalf("request counts are %d and %d with seed 1, and %d with seed 2", first, repeated, other)
	}
}

func TestPhasesScaleTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFakeStore()
		options := loadWorkload(t, store, putWorkload)
		options.Workload.Classes[0].Phases = []workload.Phase{{Duration: time.Second, RateFactor: 3}, {Duration: 4 * time.Second}}
		start := time.Now()
		store.alterResult = func(_ *cutlinev1.Operation, _ *cutlinev1.Result) {
			if elapsed := time.Since(start); elapsed%(5*time.Second) > time.Second {
				t.Errorf("request at %v, in a phase with rate_factor 0", elapsed)
			}
		}
		checkNear(t, "request count", runWorkload(t, store, options).RequestCount, 3000, 0.07)
	})
}

func TestReorderingAndFailuresAreNotWrongAnswers(t *testing.T) {
	for _, keyCount := range []int64{1, 7, 1200} {
		synctest.Test(t, func(t *testing.T) {
			store := newFakeStore()
			random := rand.New(rand.NewPCG(3, 4))
			store.interceptOperation = func(operation *cutlinev1.Operation) *cutlinev1.Result {
				switch random.IntN(40) {
				case 0:
					return newFailure(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
				case 1:
					store.executeOperation(operation)
					return newFailure(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
				}
				return nil
			}
			options := newOptions(t, mixedWorkload)
			options.Workload.KeyCount, options.Workload.Duration = keyCount, time.Second
			for _, options.SkipLoad = range []bool{false, true} {
				report := runWorkload(t, newJitteredStore(store), options)
				if report.WrongAnswerCount != 0 || report.WriteP99 != InfiniteMilliseconds || report.ErrorShare < 0.02 || report.WarmupErrorCount == 0 {
					t.Errorf("with %d keys: %+v", keyCount, report)
				}
			}
		})
	}
}

func TestLaterRunsResumeTheTransientQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFakeStore()
		options := newOptions(t, `{"key_count": 400, "base_rate": 600, "duration_s": 2, "client_count": 1, "classes": [{"key_template": "k/{region}/{id}",
			"key_share": 1, "transient_share": 0.5, "value": {"median_bytes": 16}, "recent_share": 1, "mix": {"get": 1, "insert": 1, "delete": 1}}]}`)
		for number, skipsLoad := range []bool{false, true, true, false, true} {
			options.SkipLoad = skipsLoad
			report := runWorkload(t, newJitteredStore(store), options)
			checkClean(t, report)
			if report.ConflictCount != 0 || report.SkippedDeleteCount != 0 {
				t.Fatalf("run %d has %d conflicts and %d skipped deletes", number, report.ConflictCount, report.SkippedDeleteCount)
			}
		}
	})
}

func TestSkipLoadRejectsAnEmptyStore(t *testing.T) {
	options := newOptions(t, putWorkload)
	options.SkipLoad = true
	if _, err := Run(t.Context(), newFakeStore(), options); err == nil || !strings.Contains(err.Error(), "--skip-load requires a complete load") {
		t.Fatalf("error is %v", err)
	}
}

func TestLoadStopsOnPersistentFailure(t *testing.T) {
	for _, code := range []cutlinev1.ErrorCode{cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE} {
		synctest.Test(t, func(t *testing.T) {
			store := newFakeStore()
			store.interceptOperation = func(*cutlinev1.Operation) *cutlinev1.Result { return newFailure(code) }
			if _, err := Run(t.Context(), store, newOptions(t, putWorkload)); cutlinev1.FindError(err).GetCode() != code {
				t.Fatalf("error is %v; expected code %v", err, code)
			}
		})
	}
}

func TestCancellationEndsTheRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := Run(ctx, newFakeStore(), newOptions(t, mixedWorkload)); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error is %v", err)
		}
	})
}

func TestClosedLoopKeepsRequestsInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newOptions(t, putWorkload)
		options.InFlight = 7
		report := runWorkload(t, delayedStore{newFakeStore(), func(*cutlinev1.Operation) time.Duration { return 20 * time.Millisecond }}, options)
		checkClean(t, report)
		checkNear(t, "writes/s", report.WritesPerSecond, 350, 0.01)
		checkNear(t, "write p99", report.WriteP99, 20, 0.01)
	})
}

func TestLateAnswersAreErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFakeStore()
		options := loadWorkload(t, store, putWorkload)
		options.Workload.Duration = time.Second
		report := runWorkload(t, delayedStore{store, func(*cutlinev1.Operation) time.Duration { return 6 * time.Second }}, options)
		if report.ErrorShare != 1 || report.ErrorCounts["LATE"] != report.RequestCount || report.WritesPerSecond != 0 {
			t.Fatalf("report is %+v", report)
		}
		if text := report.FormatText(); !strings.Contains(text, "infinite") {
			t.Errorf("text is %q", text)
		}
		if encoded, err := json.Marshal(report); err != nil || !bytes.Contains(encoded, []byte(`"write_p99_ms":1000000000,`)) {
			t.Errorf("JSON is %s, with error %v", encoded, err)
		}
	})
}

func TestOutageOfOneCellIsVisible(t *testing.T) {
	for outageEnd, expected := range map[time.Duration]Milliseconds{5 * time.Second: 3000, time.Hour: 8000} {
		synctest.Test(t, func(t *testing.T) {
			store := newFakeStore()
			store.splitKeys = [][]byte{[]byte("k/r01/8")}
			options := loadWorkload(t, store, putWorkload)
			start := time.Now()
			store.interceptOperation = func(operation *cutlinev1.Operation) *cutlinev1.Result {
				if elapsed := time.Since(start); elapsed > 2*time.Second && elapsed < outageEnd && bytes.Compare(operation.Key, store.splitKeys[0]) >= 0 {
					return newFailure(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
				}
				return nil
			}
			checkNear(t, "longest outage", runWorkload(t, store, options).MaxWriteOutage, expected, 0.02)
		})
	}
}

func TestCutLagWaitsForEveryRegion(t *testing.T) {
	for delay, expected := range map[time.Duration]Milliseconds{80 * time.Millisecond: 80, time.Hour: InfiniteMilliseconds} {
		synctest.Test(t, func(t *testing.T) {
			store := newFakeStore()
			store.waitForCut = func(ctx context.Context, region int) error {
				sleepUntil(ctx, time.Now().Add(time.Duration(region)*delay))
				return ctx.Err()
			}
			report := runWorkload(t, store, newOptions(t, putWorkload))
			checkNear(t, "cut lag p99", report.CutLagP99, expected, 0.01)
			checkNear(t, "cut lag of region 0", report.CutLags[0].P50, expected, 0.01)
			checkNear(t, "sample count", report.CutLags[1].Count, 185, 0.1)
		})
	}
}

func TestFailedScansAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFakeStore()
		store.scanError = errors.New("the cut has expired")
		report := runWorkload(t, store, newOptions(t, mixedWorkload))
		if report.LateScanCount != 10 || report.Scans[0].ErrorCount != 2 || report.WrongAnswerCount != 0 {
			t.Fatalf("report is %+v", report)
		}
	})
}

func TestProcessesShareOneRun(t *testing.T) {
	for _, processCount := range []int{2, 3, 7} {
		synctest.Test(t, func(t *testing.T) {
			store := newFakeStore()
			results, startAt := make([]*Result, processCount), time.Now().Add(time.Minute)
			var processes sync.WaitGroup
			for index := range processCount {
				options := newOptions(t, mixedWorkload)
				options.Workload.RegionCount, options.Workload.Duration = 3, 2*time.Second
				options.ProcessIndex, options.ProcessCount, options.StartAt = index, processCount, startAt
				processes.Go(func() {
					result, err := Run(t.Context(), store, options)
					encoded, encodeErr := json.Marshal(result)
					decoded, decodeErr := decodeResult(encoded)
					if results[index] = decoded; errors.Join(err, encodeErr, decodeErr) != nil {
						t.Error(err, encodeErr, decodeErr)
					}
				})
			}
			processes.Wait()
			merged, err := MergeResults(results)
			if err != nil {
				t.Fatal(err)
			}
			report := merged.BuildReport()
			checkClean(t, report)
			checkNear(t, "offered reads", report.OfferedReadsPerSecond, 600, 0.1)
			if report.LoadedKeyCount != 1200 || report.Scans[0].RowCount != 300 || report.Scans[1].Duration.Count != 4 {
				t.Errorf("%d processes loaded %d keys, with scans %+v", processCount, report.LoadedKeyCount, report.Scans)
			}
			for _, invalid := range [][]*Result{nil, results[1:], append(slices.Clone(results[1:]), results[1]), {results[0], new(Result)}} {
				if _, err := MergeResults(invalid); err == nil {
					t.Errorf("merged an invalid set of %d results", len(invalid))
				}
			}
		})
	}
}

// BenchmarkGenerator measures the CPU time of one put in the generator alone.
func BenchmarkGenerator(b *testing.B) {
	options := newOptions(b, mixedWorkload)
	options.Workload.KeyCount = 10_000_000
	options.Workload.Classes[0].Value.MedianBytes, options.Workload.Classes[0].Mix = 200, [workload.OperationCount]float64{workload.Put: 1}
	r, err := newRun(newFakeStore(), options)
	if err != nil {
		b.Fatal(err)
	}
	g := r.generators[0]
	g.connections = slices.Repeat([]Connection{acknowledgingConnection{new(cutlinev1.Result)}}, g.clientCount)
	r.start, r.end = time.Now().Add(-options.Workload.Warmup), time.Hour
	b.ReportAllocs()
	for b.Loop() {
		now := r.getElapsed()
		g.workers[0].drawRequest(g.classes[0], now).sendRequest(now)
	}
}

type acknowledgingConnection struct{ result *cutlinev1.Result }

func (c acknowledgingConnection) Submit(_ *cutlinev1.Operation, _ time.Duration, done func(*cutlinev1.Result)) {
	c.result.Revision++
	done(c.result)
}

func (acknowledgingConnection) Close() error { return nil }

// blockingStore blocks the generator for blockDuration in the first write.
type blockingStore struct {
	*fakeStore
	blockDuration time.Duration
	writeCount    *atomic.Int64
}

func (s blockingStore) Connect(region, _ int) (Connection, error) {
	return blockingConnection{fakeConnection{s.fakeStore, region}, s}, nil
}

type blockingConnection struct {
	fakeConnection
	store blockingStore
}

func (c blockingConnection) Submit(operation *cutlinev1.Operation, timeout time.Duration, done func(*cutlinev1.Result)) {
	if operation.Type.IsWrite() && c.store.writeCount.Add(1) == 1 {
		time.Sleep(c.store.blockDuration)
	}
	c.fakeConnection.Submit(operation, timeout, done)
}

func TestDroppedArrivalsAreErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := blockingStore{newFakeStore(), 2 * maxSendDelay, new(atomic.Int64)}
		options := loadWorkload(t, store.fakeStore, putWorkload)
		options.HasTimeline = true
		report := runWorkload(t, store, options)
		checkNear(t, "request count", report.RequestCount, 5000, 0.05)
		droppedCount := report.RequestCount - store.writeCount.Load()
		var timelineErrorCount int64
		for _, second := range report.Timeline {
			timelineErrorCount += second.ErrorCount
		}
		if droppedCount < 100 || report.ErrorCount < droppedCount || timelineErrorCount != report.ErrorCount || report.WriteP99 < 1e9 {
			t.Fatalf("%d arrivals were not sent; the report has %d errors, %d in its timeline, and a p99 of %v ms",
				droppedCount, report.ErrorCount, timelineErrorCount, report.WriteP99)
		}
	})
}
