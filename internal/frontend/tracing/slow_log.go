package tracing

import (
	"cmp"
	"slices"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// An operation is slow if it takes more than SlowThreshold, which is a bound of the latency histograms.
	SlowThreshold = 32 * time.Millisecond
	// A loop keeps the slowestPerPeriod slowest operations of each slowPeriod, for the last maxSlowPeriodCount periods
	// that had any. An overload therefore takes over 20 minutes to displace the records from before it.
	slowPeriod         = 10 * time.Second
	slowestPerPeriod   = 8
	maxSlowPeriodCount = 128
)

// Stage is a part of the time of an operation. docs/monitoring.md describes each.
type Stage uint8

// The stages, in the order in which they are listed.
const (
	StageNone Stage = iota
	StageQueue
	StageFailedAttempts
	StageBackoff
	StageSnapshot
	StageTransaction
	// StageAttempt is the last attempt, unless that is divided into StagePropose and StageCommit.
	StageAttempt
	StagePropose
	StageCommit
	StageResponse
	stageCount
)

var stageNames = [stageCount]string{
	StageQueue: "queue", StageFailedAttempts: "failed_attempts", StageBackoff: "backoff", StageSnapshot: "snapshot",
	StageTransaction: "transaction", StageAttempt: "attempt", StagePropose: "propose", StageCommit: "commit",
	StageResponse: "response",
}

// StageDurations holds the time that an operation has spent in each Stage.
type StageDurations [stageCount]time.Duration

// SlowOperation describes an operation that has taken more than SlowThreshold.
type SlowOperation struct {
	Subject
	Type cutlinev1.OperationType
	// ErrorCode is 0 after a success.
	ErrorCode cutlinev1.ErrorCode
	// FinishedAt is a cluster time.
	FinishedAt int64
	// Duration is the sum of Stages.
	Duration   time.Duration
	Stages     StageDurations
	RetryCount uint32
	// Origin has forwarded the operation to this node, and Target has received its last attempt. Each may be 0.
	Origin, Target directory.NodeID
}

// slowestOperations is sorted by descending Duration. Its unused elements are zero.
type slowestOperations [slowestPerPeriod]SlowOperation

// SlowLog holds the slowest operations of one loop.
type SlowLog struct {
	// The next two fields belong to the loop. minDuration is that of the last element of the current period.
	periodEnd, minDuration time.Duration

	mutex sync.Mutex
	// Period number N is at index N % maxSlowPeriodCount.
	periods     []slowestOperations
	periodCount int
}

// IsSelected reports whether an operation of duration, which ends at the elapsed time now, is among the slowest.
func (l *SlowLog) IsSelected(duration, now time.Duration) bool {
	return duration > SlowThreshold && (now >= l.periodEnd || duration > l.minDuration)
}

// AddOperation records an operation for which IsSelected has just returned true.
func (l *SlowLog) AddOperation(operation *SlowOperation, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now >= l.periodEnd {
		l.periodEnd = now + slowPeriod
		if len(l.periods) < maxSlowPeriodCount {
			l.periods = append(l.periods, slowestOperations{})
		}
		l.periods[l.periodCount%maxSlowPeriodCount] = slowestOperations{}
		l.periodCount++
	}
	slowest := l.periods[(l.periodCount-1)%maxSlowPeriodCount][:]
	slowest[slowestPerPeriod-1] = *operation
	slices.SortStableFunc(slowest, func(left, right SlowOperation) int {
		return cmp.Compare(right.Duration, left.Duration)
	})
	l.minDuration = slowest[slowestPerPeriod-1].Duration
}

// visitOperations calls visit for each record, without holding the mutex.
func (l *SlowLog) visitOperations(visit func(*SlowOperation)) {
	var period slowestOperations
	for index := 0; l.copyPeriod(index, &period); index++ {
		for offset := range period {
			if period[offset].Duration > 0 {
				visit(&period[offset])
			}
		}
	}
}

func (l *SlowLog) copyPeriod(index int, destination *slowestOperations) (exists bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index >= len(l.periods) {
		return false
	}
	*destination = l.periods[index]
	return true
}
