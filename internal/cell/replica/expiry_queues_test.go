package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/cell"
)

// timedLoop runs each timer of a fixture once its time has come.
type timedLoop struct {
	*fixture
	timers []pendingTimer
}

type pendingTimer struct {
	dueAt time.Duration
	task  func()
}

func (l *timedLoop) PostAfter(delay time.Duration, task func()) {
	l.timers = append(l.timers, pendingTimer{dueAt: l.now + delay, task: task})
}

// runAt runs the timers, the tasks and the entries that are due at now, and returns the number of expired records.
func (l *timedLoop) runAt(now time.Duration) (expiredCount int) {
	l.now = now
	l.timers = slices.DeleteFunc(l.timers, func(timer pendingTimer) bool {
		if timer.dueAt <= now {
			l.Post(timer.task)
		}
		return timer.dueAt <= now
	})
	if l.runTasks(); len(l.entries) == 0 {
		return 0
	}
	dueCount := l.countDueRecords()
	l.applyEntries()
	return dueCount - l.countDueRecords()
}

// The cells of one node start their rounds at once: first those with key groups, and then those with single keys.
// The limits are those of docs/leases.md, and the test observes only deletions.
func TestExpiryQueuesOfNodeMeetDocumentedLimits(t *testing.T) {
	const recordsPerSecond, groupKeyCount, step = 50_000, 4000, time.Millisecond
	for name, test := range map[string]struct {
		groupCellCount int
		// singleKeyCounts has the number of due keys of each further cell.
		singleKeyCounts []int
		rateFactor      int
	}{
		"groups":              {groupCellCount: 6, rateFactor: 1},
		"single keys":         {singleKeyCounts: []int{6000, 6000, 1}, rateFactor: 1},
		"a key behind groups": {groupCellCount: 6, singleKeyCounts: []int{1}, rateFactor: 1},
		"both":                {groupCellCount: 6, singleKeyCounts: []int{6000, 6000, 1}, rateFactor: 2},
	} {
		t.Run(name, func(t *testing.T) {
			var loops []*timedLoop
			totalCount, singleCount := 0, 0
			for index := range test.groupCellCount + len(test.singleKeyCounts) {
				f := newExpiryFixture(t)
				if index < test.groupCellCount {
					f.putDueKeyGroups(1, groupKeyCount)
				} else {
					keyCount := test.singleKeyCounts[index-test.groupCellCount]
					for keyIndex := range keyCount {
						f.putExpiringKey(fmt.Sprint("key", keyIndex), time.Second)
					}
					f.now += 2 * time.Second
					f.putExpiringKey("live", time.Hour)
					singleCount += keyCount
				}
				totalCount += f.countDueRecords()
				loops = append(loops, &timedLoop{fixture: f})
			}
			if expectedCount := test.groupCellCount*groupKeyCount + singleCount; totalCount != expectedCount {
				t.Fatalf("%d records are due; expected %d", totalCount, expectedCount)
			}
			startTime := loops[0].now
			for _, loop := range loops {
				loop.replica.manager = loops[0].manager
				loop.enableExpiry(loop)
				loop.replica.scheduleExpiry()
			}
			getTimeAtRate := func(recordCount int) time.Duration {
				return time.Duration(recordCount) * time.Second / recordsPerSecond
			}
			for expiredCount, elapsed := 0, time.Duration(0); expiredCount < totalCount; elapsed += step {
				if elapsed > getTimeAtRate(totalCount)+10*step {
					t.Fatalf("%d of %d records have expired after %v", expiredCount, totalCount, elapsed)
				}
				loops[0].now = startTime + elapsed
				for index, loop := range loops {
					batchCount := loop.runAt(startTime + elapsed)
					expiredCount += batchCount
					switch singleIndex := index - test.groupCellCount; {
					case batchCount == 0:
					case singleIndex < 0 && batchCount != groupKeyCount:
						t.Errorf("cell %d has expired %d keys of its group of %d", index, batchCount, groupKeyCount)
					case singleIndex < 0:
					case test.singleKeyCounts[singleIndex] == 1 && elapsed > getTimeAtRate(singleIndex*cell.DeletionBatchSize)+step:
						t.Errorf("a single key has waited %v; expected one batch for each of %d cells", elapsed, singleIndex)
					case elapsed > getTimeAtRate(singleCount)+10*step:
						t.Fatalf("single keys of cell %d have waited %v for key groups", index, elapsed)
					}
				}
				// Each queue starts with a batch.
				burstCount := min(test.groupCellCount, 1)*groupKeyCount + cell.DeletionBatchSize
				if getTimeAtRate(expiredCount-burstCount) > time.Duration(test.rateFactor)*elapsed {
					t.Fatalf("%d records have expired after %v, above %d times the rate", expiredCount, elapsed, test.rateFactor)
				}
			}
		})
	}
}
