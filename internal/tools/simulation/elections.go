package simulation

import (
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/checker"
)

// maxWALDelay is below the stall after which a node gives up its leaderships.
const maxWALDelay = 1500 * time.Millisecond

// groupTerm includes the epoch, because the child of a repeated split starts in term 1 again.
type groupTerm struct {
	group directory.GroupID
	epoch directory.Epoch
	term  uint64
}

func (i *invariants) checkLeadership(leader *Node, led groupTerm) {
	if earlier := i.termLeaders[led]; earlier != "" && !i.hasRepeatedEpochs {
		i.cluster.Failf("%s leads term %d of group %d, which %s has led before",
			leader.Identity.Name, led.term, led.group, earlier)
	}
	i.termLeaders[led] = leader.Identity.Name
}

// restartUnsyncedCandidate lets a voter with the longest log campaign while only its WAL is stalled. All replicas
// lose power as soon as it leads, or after maxWALDelay, so no disk has an entry of its term.
func (i *injector) restartUnsyncedCandidate(target faultTarget) {
	candidate := target.leader
	isLeading := func() bool {
		replica := candidate.GetGroup(target.cell)
		return replica != nil && replica.IsLeader()
	}
	for _, follower := range target.followers {
		i.blockLinks([]*Node{follower}, target.followers, true)
	}
	unblock := i.blockLinks([]*Node{candidate}, target.followers, true)
	i.NewClient("correlated", candidate).Put(target.key, func(*checker.Operation) {})
	i.Scheduler.RunUntil(maxFaultDuration, func() bool { return !isLeading() })
	stallExecutor(candidate, "wal")
	unblock()
	i.Scheduler.RunUntil(maxWALDelay, isLeading)
	cutPower(append([]*Node{candidate}, target.followers...))
	i.Heal()
}
