package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/node"
)

// This file compares lineages by the writes of each key, so it does not depend on which groups have held the key:
//   - A committed write that the prevailing lineage lacks is in a lost interval, both in the cell and in the response.
//   - A recovery loses no write that a node had applied which has answered throughout the command.
//
// Unlike package checker, it also sees the writes that no client has read or had acknowledged.

// versionID identifies a write in all lineages.
type versionID struct {
	key       string
	revision  int64
	valueHash uint64
	isDeleted bool
}

func newVersionID(version *record.Record) versionID {
	return versionID{string(version.Key), version.Revision, xxh3.Hash(version.Value), version.Deleted}
}

// committedVersion is a write that a log has from the entry with index, or from its start if index is 0.
type committedVersion struct {
	versionID
	index uint64
	// committedAt is the time at which the first replica applied the write.
	committedAt time.Duration
}

func (v committedVersion) String() string {
	return fmt.Sprintf("the write of %q at revision %d", v.key, v.revision)
}

// versionCollector adds the writes of the entry with index to log.
type versionCollector struct {
	cell.Observer
	log   *referenceLog
	index uint64
	now   time.Duration
}

func (c versionCollector) HandleVersion(version *record.Record) {
	c.Observer.HandleVersion(version)
	c.log.versions = append(c.log.versions, committedVersion{newVersionID(version), c.index, c.now})
}

// listVersions returns the writes that l has through the entry with lastIndex.
func (l *referenceLog) listVersions(lastIndex uint64) []committedVersion {
	return slices.DeleteFunc(slices.Clone(l.versions), func(version committedVersion) bool { return version.index > lastIndex })
}

// inheritVersions gives l those of versions that are in keys, as of the entry with index.
func (l *referenceLog) inheritVersions(versions []committedVersion, keys keyspace.Range, index uint64) {
	for _, version := range versions {
		if keys.Contains([]byte(version.key)) {
			version.index = index
			l.versions = append(l.versions, version)
		}
	}
}

// listAllLineages returns the logs of all groups.
func (i *invariants) listAllLineages() (logs []*referenceLog) {
	for _, group := range slices.Sorted(maps.Keys(i.lineages)) {
		logs = append(logs, i.lineages[group]...)
	}
	return logs
}

// listVersionsBehind returns the writes that have led to the rows of kept, a cell from a checkpoint. For each key, those
// are the writes of the lineages that have its row, up to that row, or up to a deletion if kept has no row. committedRows has
// the revision of each row before the uncommitted entries of the checkpoint, which may have deleted it.
func (i *invariants) listVersionsBehind(kept *cell.Cell, committedRows map[string]int64) (versions []committedVersion) {
	var found record.Record
	isRow := func(version committedVersion) bool {
		if !kept.FindLiveRecord([]byte(version.key), &found) {
			return version.isDeleted || version.revision == committedRows[version.key]
		}
		return version.revision == found.Revision
	}
	logs, matchedKeys := i.listAllLineages(), make(map[string]bool)
	for _, log := range logs {
		reachedKeys := make(map[string]bool)
		for _, version := range slices.Backward(log.versions) {
			if reachedKeys[version.key] || (kept.GetRange().Contains([]byte(version.key)) && isRow(version)) {
				reachedKeys[version.key], matchedKeys[version.key] = true, true
				versions = append(versions, version)
			}
		}
	}
	// A row that no lineage has is from the uncommitted entries of the replica. It follows all earlier writes.
	for _, log := range logs {
		for _, version := range log.versions {
			if !matchedKeys[version.key] && kept.FindLiveRecord([]byte(version.key), &found) && version.revision < found.Revision {
				versions = append(versions, version)
			}
		}
	}
	return versions
}

// findOwner returns the log of that one of cells which has key, or nil. After a recovery has lost a merge, two cells have
// the key until both are recovered, and the later recovery owns it.
func (i *invariants) findOwner(cells []directory.Cell, key string) (owner *referenceLog) {
	for _, described := range cells {
		if described.Range.Contains([]byte(key)) && (owner == nil || i.groups[described.ID].decidedAt > owner.decidedAt) {
			owner = i.groups[described.ID]
		}
	}
	return owner
}

// listLostVersions returns the writes to keys that any lineage has committed, and that the prevailing ones lack.
func (i *invariants) listLostVersions(keys keyspace.Range) (lost []committedVersion) {
	isSeen, cells := make(map[versionID]bool), i.cluster.ListCells()
	for _, described := range cells {
		log := i.groups[described.ID]
		for _, version := range log.versions {
			if i.findOwner(cells, version.key) == log {
				isSeen[version.versionID] = true
			}
		}
	}
	for _, log := range i.listAllLineages() {
		for _, version := range log.versions {
			if !isSeen[version.versionID] && keys.Contains([]byte(version.key)) {
				isSeen[version.versionID] = true
				lost = append(lost, version)
			}
		}
	}
	return lost
}

// isReportedIn reports whether one of intervals has v.
func (v committedVersion) isReportedIn(intervals []directory.LostInterval) bool {
	keys := keyspace.Range{Start: []byte(v.key), End: []byte(v.key + "\x00")}
	return slices.ContainsFunc(intervals, func(lost directory.LostInterval) bool { return lost.NarrowTo(keys).Contains(v.revision) })
}

// listUnreportedLosses returns the lost writes that are in no lost interval of the cell of their key.
func (i *invariants) listUnreportedLosses() []committedVersion {
	cells := i.cluster.ListCells()
	return slices.DeleteFunc(i.listLostVersions(keyspace.Range{}), func(version committedVersion) bool {
		owner := i.findOwner(cells, version.key)
		return i.expectedLosses[version.versionID] || (owner != nil && version.isReportedIn(owner.cell.ListLostIntervals()))
	})
}

// checkLostIntervals requires that each lost write is in a lost interval. No recovery may be starting.
func (i *invariants) checkLostIntervals() {
	if losses := i.listUnreportedLosses(); len(losses) > 0 {
		owner := i.cluster.FindCell([]byte(losses[0].key))
		i.cluster.Failf("%v is lost outside the lost intervals %+v of cell %d; there are %d such writes",
			losses[0], i.groups[owner.ID].cell.ListLostIntervals(), owner.ID, len(losses))
	}
}

// checkReportedIntervals requires that response, the last one of a recovery of cells, names the interval of each lost
// write from before calledAt, the start of the command.
func (i *invariants) checkReportedIntervals(response *cutlinev1.RecoverResponse, calledAt time.Duration) {
	for _, group := range response.Groups {
		last := &cutlinev1.RecoveryInterval{
			LostAfter: group.LostAfter, LostThrough: group.LostThrough, SourceRevision: group.SourceRevision, KeysInDoubt: group.KeysInDoubt,
		}
		var intervals []directory.LostInterval
		for _, reported := range append(slices.Clone(group.EarlierIntervals), last) {
			interval := directory.LostInterval{After: reported.LostAfter, Through: reported.LostThrough, SourceRevision: reported.SourceRevision}
			for _, keys := range reported.KeysInDoubt {
				interval.InDoubt = append(interval.InDoubt, keyspace.Range{Start: keys.Start, End: keys.End})
			}
			intervals = append(intervals, interval)
		}
		for _, version := range i.listLostVersions(keyspace.Range{Start: group.Start, End: group.End}) {
			if version.committedAt < calledAt && !version.isReportedIn(intervals) && !i.expectedLosses[version.versionID] {
				i.cluster.Failf("%v is lost outside the lost intervals of the response {%v}", version, group)
			}
		}
	}
}

// listSurvivingReplicas returns the last applied entry of each replica of a prevailing lineage that gateways can ask,
// except on damaged disks.
func (i *invariants) listSurvivingReplicas(gateways []*Node) (survivors []survivingReplica) {
	for _, holder := range i.cluster.Nodes {
		if holder.hasDamagedFiles || slices.ContainsFunc(gateways, func(gateway *Node) bool { return !gateway.canReach(holder) }) {
			continue
		}
		for _, replica := range holder.running.Host.ListGroups() {
			if applied, exists := i.appliedEntries[replicaKey{holder, replica.GetID()}]; exists && applied.replica == replica && !applied.log.isSuperseded {
				survivors = append(survivors, survivingReplica{applied, holder.running, holder.running.Replicas.GetRange(replica.GetID())})
			}
		}
	}
	return survivors
}

// survivingReplica is the last entry that a replica had applied before a recovery, and its process.
type survivingReplica struct {
	appliedEntry
	running *node.Node
	// keys omits those that the replica has given to children.
	keys keyspace.Range
}

// checkSourceIsNewest requires that the recovery which has just ended has kept each write that one of survivors had
// applied before it, unless wasLost has that write. It omits the nodes that have restarted, because the command may have taken them for stopped.
func (i *invariants) checkSourceIsNewest(survivors []survivingReplica, wasLost map[versionID]bool) {
	isLost := i.getLostVersionSet()
	for _, survivor := range survivors {
		if survivor.holder.GetRunning() != survivor.running {
			continue
		}
		for _, version := range survivor.log.listVersions(survivor.index) {
			if isLost[version.versionID] && !wasLost[version.versionID] && survivor.keys.Contains([]byte(version.key)) {
				i.cluster.Failf("the source is outdated: %v is lost, although %s had applied it in group %d",
					version, survivor.holder.Identity.Name, survivor.group)
			}
		}
	}
}

// getLostVersionSet returns the writes of listLostVersions, for all keys.
func (i *invariants) getLostVersionSet() map[versionID]bool {
	isLost := make(map[versionID]bool)
	for _, version := range i.listLostVersions(keyspace.Range{}) {
		isLost[version.versionID] = true
	}
	return isLost
}
