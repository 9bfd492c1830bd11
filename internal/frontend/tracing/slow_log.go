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
	// An operation is slow if it takes longer than the recent p99 of its kind, or than MaxSlowThreshold.
	MaxSlowThreshold = 32 * time.Millisecond
	// A loop keeps the slowestPerPeriod slowest operations of each slowPeriod, for the last maxSlowPeriodCount periods
	// with an operation above MaxSlowThreshold, and for as many others. Normal traffic therefore never displaces the
	// records of an incident, and an overload takes over 20 minutes to displace those from before it.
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

// SlowOperation describes an operation that SlowLog.IsSelected has selected.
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

// periodRing holds the last maxSlowPeriodCount periods. Period number N is at index N % maxSlowPeriodCount.
type periodRing struct {
	periods    []slowestOperations
	addedCount int
}

func (r *periodRing) addPeriod(period *slowestOperations) {
	if len(r.periods) < maxSlowPeriodCount {
		r.periods = append(r.periods, slowestOperations{})
	}
	r.periods[r.addedCount%maxSlowPeriodCount] = *period
	r.addedCount++
}

// SlowLog holds the slowest operations of one loop.
type SlowLog struct {
	// The next four fields belong to the loop. minDuration is that of the last element of current.
	periodEnd, minDuration time.Duration
	readP99, writeP99      time.Duration

	mutex   sync.Mutex
	current slowestOperations
	// incidents holds the finished periods with an operation above MaxSlowThreshold, and normal holds the others.
	incidents, normal periodRing
}

// SetP99 passes the recent p99 of reads and of writes. Each is 0 if it is unknown.
func (l *SlowLog) SetP99(readP99, writeP99 time.Duration) {
	l.readP99 = readP99
	l.writeP99 = writeP99
}

// IsSelected reports whether an operation of duration, which ends at the elapsed time now, is slow and among the slowest.
func (l *SlowLog) IsSelected(duration time.Duration, isWrite bool, now time.Duration) bool {
	if now < l.periodEnd && duration <= l.minDuration {
		return false
	}
	p99 := l.readP99
	if isWrite {
		p99 = l.writeP99
	}
	return duration > MaxSlowThreshold || p99 > 0 && duration > p99
}

// AddOperation records an operation for which IsSelected has just returned true.
func (l *SlowLog) AddOperation(operation *SlowOperation, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now >= l.periodEnd {
		l.periodEnd = now + slowPeriod
		if slowest := l.current[0].Duration; slowest > MaxSlowThreshold {
			l.incidents.addPeriod(&l.current)
		} else if slowest > 0 {
			l.normal.addPeriod(&l.current)
		}
		l.current = slowestOperations{}
	}
	l.current[slowestPerPeriod-1] = *operation
	slices.SortStableFunc(l.current[:], func(left, right SlowOperation) int {
		return cmp.Compare(right.Duration, left.Duration)
	})
	l.minDuration = l.current[slowestPerPeriod-1].Duration
}

// visitOperations calls visit for each record, without holding the mutex.
func (l *SlowLog) visitOperations(visit func(*SlowOperation)) {
	periods := make([]slowestOperations, 0, 2*maxSlowPeriodCount+1)
	l.mutex.Lock()
	periods = append(periods, l.normal.periods...)
	periods = append(periods, l.incidents.periods...)
	periods = append(periods, l.current)
	l.mutex.Unlock()
	for periodIndex := range periods {
		for index := range periods[periodIndex] {
			if operation := &periods[periodIndex][index]; operation.Duration > 0 {
				visit(operation)
			}
		}
	}
}
