package simulation

import (
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/checker"
)

// maxWALDelay is below the stall after which a node gives up its leaderships.
const maxWALDelay = 1500 * time.Millisecond

// checkLeadership requires that no term of a lineage is led twice.
func (i *invariants) checkLeadership(leader *Node, group directory.GroupID, term uint64) {
	log := i.findLineage(leader, group)
	if log == nil {
		i.cluster.Failf("%s leads term %d of group %d in no lineage", leader.Identity.Name, term, group)
	}
	if earlier := log.termLeaders[term]; earlier != "" {
		i.cluster.Failf("%s leads term %d of group %d, which %s has led before", leader.Identity.Name, term, group, earlier)
	}
	log.termLeaders[term] = leader.Identity.Name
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
