package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const (
	// A random run requests splits until maxRandomSplitCount are not merged, up to maxSplitDelay apart.
	maxRandomSplitCount = 6
	maxSplitDelay       = 4 * time.Second
)

// applySplitEntry applies a split entry to the reference of a cell, and adds that of its child.
func (i *invariants) applySplitEntry(applied appliedEntry, data []byte) {
	parent, index := applied.log, applied.index
	split, divided := i.divideCell(parent.cell, data)
	if len(parent.cell.ListSplits()) > 0 {
		if parent.purgedCell != nil {
			parent.purgedCell.Release()
		}
		parent.purgedCell = copyCell(parent.cell, parent.cell.CaptureState())
	}
	if divided != nil {
		parent.splitIndexes = append(parent.splitIndexes, index)
		child := &referenceLog{
			cell: divided, origin: i.getOrigin(split.Parent), memberships: []directory.Membership{split.Membership},
		}
		if slices.Equal(directory.ListNodes(split.Membership.Voters), directory.ListNodes(parent.getMembership().Voters)) {
			child.inheritedVoters = split.Membership.Voters
		}
		child.newCell = func() *cell.Cell {
			_, replayed := i.divideCell(i.replayCell(parent, int(index-2)), parent.proposals[index-2])
			return replayed
		}
		child.inheritVersions(parent.versions, divided.GetRange(), 0)
		i.addChild(applied, split, child)
	}
	if split.Key != nil && i.onSplit != nil && !parent.isSuperseded {
		i.onSplit(applied.holder, split)
	}
}

// addChild adds child, the log that split has created in the entry applied.
func (i *invariants) addChild(applied appliedEntry, split directory.Split, child *referenceLog) {
	parent, existing := applied.log, i.groups[split.Child]
	child.decision = parent.decision
	// The source of a recovery repeats the splits that it has missed. If the child has its own source or a majority,
	// that only drops its keys.
	isRepeated := applied.term == parent.startTerm
	if _, isRecovered := i.decisions[newMembershipKey(split.Child, split.Membership)]; isRepeated && !isRecovered {
		return
	}
	i.addLineage(split.Child, child)
	switch {
	case parent.isSuperseded:
		child.runningTTLs = parent.runningTTLs
		child.markLost()
	case existing == nil || isRepeated:
		i.replaceLineage(applied.holder, split.Child, child)
	default:
		i.cluster.Failf("the child %d of cell %d exists already", split.Child, split.Parent)
	}
}

// divideCell applies a split entry to parent. child is nil if the entry creates none.
func (i *invariants) divideCell(parent *cell.Cell, data []byte) (split directory.Split, child *cell.Cell) {
	split, childState, err := parent.ApplySplit(data)
	i.cluster.requireSuccess(err)
	if childState == nil {
		return split, nil
	}
	return split, copyCell(parent, childState)
}

// applyRootEntry requires that no cut gives a child a position that it has not committed, as a
// report of its parent could.
func (i *invariants) applyRootEntry(log *referenceLog, data []byte) {
	previous := log.root.Directory
	outcome, err := log.root.Apply(data)
	if err != nil && string(data) == string(i.injectedRootEntry) {
		return
	}
	// A node with an injected disk fault is permitted to stop, which would hide an entry that it cannot apply.
	i.cluster.requireSuccess(err)
	if i.cluster.config.HasRecoveries && log.root.Directory != previous {
		i.recordDecisions(log)
	}
	if outcome.Cut == nil {
		return
	}
	for _, id := range i.children {
		if i.groups[id].isLost || i.groups[id].isMerged {
			continue
		}
		start, revision := i.groups[id].cell.GetRange().Start, i.groups[id].cell.GetRevision()
		if log.isSuperseded {
			revision = i.getHighestRevision(start)
		}
		if position := outcome.Cut.Positions.GetPosition(start); position > revision {
			i.cluster.Failf("cut %d has cell %d at position %d, above its committed revision %d", outcome.Cut.Number, id, position, revision)
		}
	}
}

// getHighestRevision returns the highest revision that any lineage with key has committed.
func (i *invariants) getHighestRevision(key []byte) (revision int64) {
	for _, log := range i.listAllLineages() {
		if log.cell != nil && log.cell.GetRange().Contains(key) {
			revision = max(revision, log.cell.GetRevision())
		}
	}
	return revision
}

// checkSavedChildren requires that a replica whose checkpoint is from after a split holds the child.
func (i *invariants) checkSavedChildren(applier *Node, group directory.GroupID, log *referenceLog) {
	running, replica := applier.GetRunning(), applier.GetGroup(group)
	if replica == nil {
		return
	}
	for number, splitIndex := range log.splitIndexes {
		if split := log.cell.ListSplits()[number]; splitIndex <= replica.GetCheckpointIndex() && !running.Host.IsChildSaved(split) {
			i.cluster.Failf("%s has given up the keys of child %d, of which it has no checkpoint", applier.Identity.Name, split.Child)
		}
	}
}

// getOrigin returns the initial cell from which group descends, or else group.
func (i *invariants) getOrigin(group directory.GroupID) directory.GroupID {
	if log := i.groups[group]; log != nil && log.origin != 0 {
		return log.origin
	}
	return group
}

// getPositionLimit returns the highest position that is true for the range that report names. Other nodes forward
// reports, so only the generation tells their lineage. If several lineages share it, one of them must have the position.
func (i *invariants) getPositionLimit(report cut.Report) (limit int64) {
	for _, log := range i.lineages[report.Cell] {
		splitCount := int(report.Generation) - int(log.memberships[0].GetEpoch().GetReportGeneration(0))
		switch splits := log.cell.ListSplits(); {
		case splitCount < 0:
		case splitCount < len(splits):
			limit = max(limit, splits[splitCount].Revision)
		case splitCount == len(splits):
			limit = max(limit, log.cell.GetRevision())
		}
	}
	return limit
}

// ObserveSplits calls observe as the first replica applies a split, or its announcement,
// which has no child. It replaces the previous observer.
func (c *Cluster) ObserveSplits(observe func(applier *Node, split directory.Split)) {
	c.invariants.onSplit = observe
}

// ListCells returns the ID and the range of each cell after the committed splits, in key order.
func (c *Cluster) ListCells() (cells []directory.Cell) {
	for _, id := range slices.Sorted(maps.Keys(c.invariants.groups)) {
		if log := c.invariants.groups[id]; log.cell != nil && !log.isLost && !log.isMerged {
			cells = append(cells, directory.Cell{ID: id, Range: log.cell.GetRange()})
		}
	}
	slices.SortFunc(cells, func(left, right directory.Cell) int { return bytes.Compare(left.Range.Start, right.Range.Start) })
	return cells
}

// FindCell returns the element of ListCells that owns key.
func (c *Cluster) FindCell(key []byte) directory.Cell {
	cells := c.ListCells()
	return cells[slices.IndexFunc(cells, func(candidate directory.Cell) bool { return candidate.Range.Contains(key) })]
}

// SplitCell asks one node for a split at key, and requires a confirmed split to be committed, unless a
// concurrent merge has removed it.
func (c *Client) SplitCell(key []byte, done func(error)) {
	mergeCount := len(c.cluster.invariants.mergedStarts)
	Request(chooseElement(c.random, c.nodes), 2*attemptTimeout, func(running *node.Node, respond func(*directory.Cell, error)) {
		authorID := uint32(directory.AdminPrincipalID)
		running.Gateway.SplitCell(authorID, key, attemptTimeout, func(child *directory.Cell, refusal *cutlinev1.Error) {
			if refusal != nil {
				respond(nil, refusal)
			} else {
				respond(child, nil)
			}
		})
	}, func(child *directory.Cell, err error) {
		isMerged := slices.Contains(c.cluster.invariants.mergedStarts[mergeCount:], string(key))
		owner := c.cluster.FindCell(key)
		if err == nil && !isMerged && (owner.ID != child.ID || !bytes.Equal(owner.Range.Start, key)) {
			c.cluster.Failf("the split at %q returned cell %d, but cell %d owns %v", key, child.ID, owner.ID, owner.Range)
		}
		done(err)
	})
}

// chooseSplitKey returns a key among those that the load uses in initial now, or used just before.
func (c *Client) chooseSplitKey(initial directory.Cell) []byte {
	age := max(0, int(c.cluster.Scheduler.GetTime()/keyGroupLifetime)-c.random.IntN(4)/3)
	return fmt.Appendf(nil, "%s%05d/register-%d", GetKeyPrefix(initial), age, c.random.IntN(registerCount))
}

// startSplits requests splits while the load runs, and interrupts about half of them. They prefer one
// initial cell, so that a replica often meets several splits at once.
func (i *injector) startSplits() (stop func()) {
	client, preferred, isStopped := i.NewClient("splitter", i.Nodes...), chooseElement(i.random, i.Initial.Cells), false
	var requestSplit func()
	requestSplit = func() {
		if isStopped {
			return
		}
		if i.counts["split"]-i.counts["merge"] >= maxRandomSplitCount {
			i.Scheduler.Schedule(maxSplitDelay, requestSplit)
			return
		}
		initial := chooseElement(i.random, []directory.Cell{preferred, chooseElement(i.random, i.Initial.Cells)})
		client.SplitCell(client.chooseSplitKey(initial), func(error) {
			i.Scheduler.Schedule(chooseDuration(i.random, 0, chooseElement(i.random, []time.Duration{pollInterval, maxSplitDelay, maxSplitDelay})), requestSplit)
		})
	}
	i.Scheduler.Schedule(chooseDuration(i.random, 0, maxSplitDelay), requestSplit)
	i.ObserveSplits(func(applier *Node, split directory.Split) {
		if split.Child != 0 {
			i.counts["split"]++
		}
		if i.random.IntN(3) == 0 {
			i.Scheduler.Schedule(chooseStepDelay(i), func() {
				if !isStopped {
					i.interruptSplit(applier, split)
				}
			})
		}
	})
	return func() {
		isStopped = true
		i.ObserveSplits(nil)
	}
}

// chooseStepDelay returns microseconds, milliseconds or a few ticks, within which the steps of a split or a move follow its entry.
func chooseStepDelay(i *injector) time.Duration {
	return chooseDuration(i.random, 0, chooseElement(i.random, []time.Duration{300 * time.Microsecond, 3 * time.Millisecond, 150 * time.Millisecond}))
}

func (i *injector) interruptSplit(applier *Node, split directory.Split) {
	members := i.ListReplicaNodes(split.Parent)
	i.interruptNodes(chooseElement(i.random, [][]*Node{{applier}, {chooseElement(i.random, members)}, members}), "a split", split.Parent, split.Child)
	i.counts["interrupted_split"]++
}

// interruptNodes stops, pauses or isolates victims during a change of group, makes them crash in
// their next file operations, or keeps them from saving a checkpoint of saved until they restart.
func (i *injector) interruptNodes(victims []*Node, occasion string, group, saved directory.GroupID) {
	kind := i.random.IntN(6)
	duration := chooseDuration(i.random, 0, maxFaultDuration/2)
	for _, victim := range victims {
		end := victim.Start
		switch kind {
		case 0:
			victim.Kill()
		case 1:
			victim.PowerLoss()
		case 2:
			victim.Machine.GetDisk().ArmCrash(1+i.random.IntN(60), chooseElement(i.random, []environment.CrashKind{environment.CrashKill, environment.CrashPowerLoss}))
			end = victim.ClearDiskFaults
		case 3:
			end = i.pauseNode(victim)
		case 4:
			victim.InjectDiskFault(environment.Fault{Operations: environment.OperationMetadata, PathSubstring: fmt.Sprintf("/groups/%d-", saved)})
			end = func() {
				victim.ClearDiskFaults()
				cutPower([]*Node{victim})()
			}
		default:
			end = i.blockLinks([]*Node{victim}, i.Nodes, true)
		}
		if end != nil {
			i.Logf("fault %d in %s of group %d on %s for %v", kind, occasion, group, victim.Identity.Name, duration)
			i.Scheduler.Schedule(duration, end)
		}
	}
}

// splitAt repeats a split through gateways until it is confirmed.
func (c *Cluster) splitAt(key string, gateways ...*Node) {
	client := c.NewClient("splitter", gateways...)
	c.retryUntilSuccess("a split at "+key, func() (checker.Outcome, string) {
		err := Await(c, func(done func(error)) { client.SplitCell([]byte(key), done) })
		return checker.ClassifyError(err), fmt.Sprint(err)
	})
}

// retryAcrossSplit repeats an acknowledged increment after its key has moved to a child, while
// one replica has missed the split. That replica is then asked for the key.
func (i *injector) retryAcrossSplit(target faultTarget) {
	stale, others := target.followers[0], append([]*Node{target.leader}, target.followers[1:]...)
	client, key := i.NewClient("correlated", others...), fmt.Sprintf("%s-%d", target.key, len(i.History.Operations))
	unblock := i.blockLinks([]*Node{stale}, i.Nodes, true)
	increment := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, Key: []byte(key), Delta: 1}
	first := Await(i.Cluster, func(done func(*checker.Operation)) { client.Execute(increment, done) })
	i.splitAt(key, others...)
	// The history does not record the repetition, which would be the first effect of a refused increment.
	if first.Outcome != checker.OutcomeRefused {
		Await(i.Cluster, func(done func(*cutlinev1.Result)) { client.startAttempt(increment, 2, done) })
	}
	Await(i.Cluster, func(done func(*checker.Operation)) { client.Get(key, done) })
	write := Await(i.Cluster, func(done func(*checker.Operation)) { client.Put(key+"/register", done) })
	reader := i.NewClient("correlated", stale)
	reader.Get(string(write.Key), func(*checker.Operation) {})
	if write.Outcome == checker.OutcomeOK {
		options := ScanOptions{Target: Target{AsOf: write.Revision}, Keys: keyspace.NewPrefixRange([]byte(target.key)), Replica: stale.Identity.Name}
		reader.Scan(options, func(*checker.SnapshotRead) {})
	}
	unblock()
	i.Scheduler.RunFor(attemptTimeout)
}
