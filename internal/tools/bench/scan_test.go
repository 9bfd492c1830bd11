package bench

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const largeScanWorkload = `{"key_count": 10000, "base_rate": 100, "duration_s": 1, "client_count": 4,
  "classes": [{"key_template": "k/{region}/{id}", "key_share": 1, "value": {"median_bytes": 16}, "mix": {"get": 1}}],
  "scans": [{"prefix": "k/", "period_s": 10}]}`

// runLargeScan runs one scan of three cells with four processes. It returns how many of them have read rows.
func runLargeScan(t *testing.T, store *fakeStore, isUndivided bool) (report *Report, readerCount int) {
	t.Helper()
	store.splitKeys = [][]byte{[]byte("k/r00/5"), []byte("k/r00/a")}
	options := loadWorkload(t, store, largeScanWorkload)
	options.ProcessCount = 4
	options.StartAt = time.Now().Add(time.Minute)
	options.HasUndividedScans = isUndivided
	results := make([]*Result, options.ProcessCount)
	var processes sync.WaitGroup
	for index := range results {
		processOptions := options
		processOptions.ProcessIndex = index
		processes.Go(func() {
			result, err := Run(t.Context(), store, processOptions)
			if err != nil {
				t.Error(err)
			}
			results[index] = result
		})
	}
	processes.Wait()
	for _, result := range results {
		if result.Scans[0].Outcomes[0].RowCount > 0 {
			readerCount++
		}
	}
	merged, err := MergeResults(results)
	if err != nil {
		t.Fatal(err)
	}
	return merged.BuildReport(), readerCount
}

func TestProcessesDivideLargeScans(t *testing.T) {
	for isUndivided, expectedCount := range map[bool]int{false: 3, true: 1} {
		synctest.Test(t, func(t *testing.T) {
			report, readerCount := runLargeScan(t, newFakeStore(), isUndivided)
			checkClean(t, report)
			if scan := report.Scans[0]; readerCount != expectedCount || scan.MaxRowCount != 10000 || scan.Duration.Count != 1 {
				t.Errorf("%d processes read %+v; expected %d", readerCount, scan, expectedCount)
			}
			var sendCount int64
			for _, process := range report.Generators {
				sendCount += process.SendDelay.Count
				if process.CPUCores <= 0 || process.CoreCount < 1 {
					t.Errorf("the generator report is %+v", process)
				}
			}
			if len(report.Generators) != 4 || sendCount != report.SendDelay.Count {
				t.Errorf("the generators are %+v; expected 4 with %d sends", report.Generators, report.SendDelay.Count)
			}
		})
	}
}

func TestMergeDetectsRowOmittedFromDividedScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFakeStore()
		store.alterScan = func(rows []*cutlinev1.Row) []*cutlinev1.Row {
			if string(rows[0].Key) >= "k/r00/a" {
				return rows[1:]
			}
			return rows
		}
		if report, _ := runLargeScan(t, store, false); report.WrongAnswerCount != 1 {
			t.Errorf("the wrong answers are %q; expected one", report.WrongAnswerExamples)
		}
	})
}

func TestListsAndScansSkipOnlyKeysOfCheck(t *testing.T) {
	for suffix, isSkipped := range map[string]bool{"check-abcd2345/0000000/1": true, "check-1": false} {
		synctest.Test(t, func(t *testing.T) {
			store := newFakeStore()
			options := loadWorkload(t, store, mixedWorkload)
			for _, key := range slices.Clone(store.sortedKeys) {
				put := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(key + suffix)}
				store.executeOperation(put)
			}
			report := runWorkload(t, store, options)
			if isSkipped != (report.WrongAnswerCount == 0) || isSkipped && report.Scans[0].RowCount != 600 {
				t.Errorf("suffix %q: wrong answers %q, scans %+v", suffix, report.WrongAnswerExamples, report.Scans)
			}
		})
	}
}
