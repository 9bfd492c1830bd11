package flow

import (
	"testing"
	"time"
)

// creditedLink is a link with a first-in, first-out queue, whose sender always has entries of one class.
type creditedLink struct {
	credit      AppendCredit
	now, idleAt time.Duration
	marks       []markInFlight
}

type markInFlight struct {
	offset    int64
	returnsAt time.Duration
}

// runLink runs for 2 s, and returns the rate and the longest queue of the last second.
func (l *creditedLink) runLink(class AppendClass, bytesPerSecond int) (sentBytes int, maxQueueDelay time.Duration) {
	const (
		messageBytes = 4 << 10
		roundTrip    = 2 * time.Millisecond
	)
	for step := range 2000 {
		l.now += time.Millisecond
		for len(l.marks) > 0 && l.marks[0].returnsAt <= l.now {
			l.credit.ReturnMark(l.marks[0].offset, l.now, minAppendDelay)
			l.marks = l.marks[1:]
		}
		for l.credit.GetAvailableBytes(class) > 0 {
			l.idleAt = max(l.idleAt, l.now) + messageBytes*time.Second/time.Duration(bytesPerSecond)
			needsMark := l.credit.RecordAppend(messageBytes)
			if needsMark {
				offset := l.credit.AddMark(l.now, minAppendDelay)
				l.marks = append(l.marks, markInFlight{offset: offset, returnsAt: l.idleAt + roundTrip})
			}
			if step >= 1000 {
				sentBytes += messageBytes
				maxQueueDelay = max(maxQueueDelay, l.idleAt-l.now)
			}
		}
	}
	return sentBytes, maxQueueDelay
}

func TestAppendCreditFillsLinkWithBoundedQueue(t *testing.T) {
	for _, class := range []AppendClass{AppendCatchUp, AppendCurrent, AppendRequired} {
		link := creditedLink{credit: NewAppendCredit(0)}
		for _, bytesPerSecond := range []int{20 << 20, 5 << 20, 500 << 20, 50 << 20} {
			sentBytes, queueDelay := link.runLink(class, bytesPerSecond)
			maxQueueDelay := (minAppendDelay / 2) << class * 11 / 10
			if sentBytes < bytesPerSecond*9/10 || queueDelay > maxQueueDelay {
				t.Errorf("class %d sent %d of %d bytes/s with a queue of %v; expected 90%% and at most %v",
					class, sentBytes, bytesPerSecond, queueDelay, maxQueueDelay)
			}
			if class < AppendRequired && link.credit.GetAvailableBytes(class+1) <= 0 {
				t.Errorf("class %d has used the credit of the next class at %d bytes/s", class, bytesPerSecond)
			}
		}
	}
}

func TestOnlyReturnedMarkReopensStalledLink(t *testing.T) {
	credit := NewAppendCredit(0)
	credit.RecordAppend(4 * minAppendLimitBytes)
	offset := credit.AddMark(0, minAppendDelay)
	if repeated := credit.AddMark(time.Minute, minAppendDelay); repeated != offset {
		t.Fatalf("the repeated mark has offset %d; expected %d", repeated, offset)
	}
	credit.ReturnMark(offset+1, time.Minute, minAppendDelay)
	if availableBytes := credit.GetAvailableBytes(AppendRequired); availableBytes > 0 {
		t.Fatalf("the stalled link has a credit of %d bytes", availableBytes)
	}
	credit.ReturnMark(offset, time.Minute, minAppendDelay)
	if availableBytes := credit.GetAvailableBytes(AppendCurrent); availableBytes != minAppendLimitBytes {
		t.Fatalf("the link has a credit of %d bytes; expected %d", availableBytes, minAppendLimitBytes)
	}
}
