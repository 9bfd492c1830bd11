package simulation

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/twophase"
)

// redundancyObserver requires that a recovered cell commits no write while it has a single voter.
type redundancyObserver struct {
	discardingObserver
	cluster *Cluster
	group   directory.GroupID
	log     *referenceLog
	// lostThrough is below the revision of each entry of the epoch.
	lostThrough int64
	// resolvedLocks has the locks of the intents that the entry resolves. It may write their keys up to lostThrough.
	resolvedLocks []cutlinev1.TxnAccess
	// isOnlyPurged is set for the prefix of each namespace whose commands in the entry are all a namespace.KindPurge.
	isOnlyPurged map[string]bool
}

// newRedundancyObserver returns the observer for applied, a new entry with data.
func (i *invariants) newRedundancyObserver(applied appliedEntry, data []byte) cell.Observer {
	log := applied.log
	// The earlier epoch has proposed the entries of startTerm.
	if applied.term == log.startTerm || len(log.getMembership().ListVoters()) >= min(2, i.cluster.config.ReplicaCount) {
		return discardingObserver{}
	}
	observer := redundancyObserver{cluster: i.cluster, group: applied.group, log: log, isOnlyPurged: map[string]bool{}}
	if intervals := log.cell.ListLostIntervals(); len(intervals) > 0 {
		observer.lostThrough = intervals[len(intervals)-1].Through
	}
	for _, operation := range cell.ListOperations(data) {
		if operation.Type == cutlinev1.OperationResolve {
			resolve, err := twophase.DecodeResolve(operation.Value)
			i.cluster.requireSuccess(err)
			if intent := log.cell.GetCommitState().FindIntent(resolve.Attempt, operation.Key); intent != nil {
				observer.resolvedLocks = append(observer.resolvedLocks, intent.Locks...)
			}
		} else if prefix := keyspace.FindNamespacePrefix(operation.Key); prefix != nil {
			wasOnlyPurged, exists := observer.isOnlyPurged[string(prefix)]
			observer.isOnlyPurged[string(prefix)] = (wasOnlyPurged || !exists) && namespace.IsPurge(operation)
		}
	}
	return observer
}

func (o redundancyObserver) HandleVersion(version *record.Record) {
	permitsWrite := func(lock cutlinev1.TxnAccess) bool { return lock.IsWrite && lock.Contains(version.Key) }
	isResolved := version.Revision <= o.lostThrough && slices.ContainsFunc(o.resolvedLocks, permitsWrite)
	if !isResolved && !o.isOnlyPurged[string(keyspace.FindNamespacePrefix(version.Key))] {
		o.cluster.Failf("cell %d commits a write of %q under membership %v", o.group, version.Key, o.log.getMembership())
	}
}
