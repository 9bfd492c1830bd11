package root

import (
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

// largeAnswer is an answer from the cache with more than maxSmallRangeCount ranges per cut.
type largeAnswer struct {
	deadline time.Duration
	// Exactly one of send and refuse runs. send returns the size of the messages that it has built.
	send   func() (builtBytes int)
	refuse func(error)
}

// largeAnswerQueue bounds the CPU that a node spends on large answers. The node may also aggregate reports or have a
// root replica, and its readers must not delay those.
type largeAnswerQueue struct {
	loop   executor.Executor
	budget cpuBudget
	// answers belongs to loop, which has a task for sendNextAnswer while it is not empty. admitCutRead bounds it.
	answers []largeAnswer
}

// addAnswer is safe for concurrent use.
func (q *largeAnswerQueue) addAnswer(answer largeAnswer) {
	q.loop.Post(func() {
		q.answers = append(q.answers, answer)
		if len(q.answers) == 1 {
			q.sendNextAnswer()
		}
	})
}

func (q *largeAnswerQueue) sendNextAnswer() {
	next, startedAt := q.answers[0], q.budget.clock.GetElapsed()
	switch delay := q.budget.getDelay(); {
	case delay == 0:
		byteCost := time.Duration(next.send()) * responseByteCost
		q.budget.chargeCost(byteCost + q.budget.clock.GetElapsed() - startedAt)
	case startedAt+delay >= next.deadline:
		next.refuse(newOverloaded())
	default:
		q.loop.PostAfter(max(delay, time.Millisecond), q.sendNextAnswer)
		return
	}
	q.answers[0] = largeAnswer{}
	q.answers = q.answers[1:]
	if len(q.answers) > 0 {
		q.loop.Post(q.sendNextAnswer)
	}
}
