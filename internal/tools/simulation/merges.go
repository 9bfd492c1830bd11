package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// A random run requests merges up to maxMergeDelay apart.
const maxMergeDelay = 2 * time.Second

// mergeKey identifies the part of one cell in a merge.
type mergeKey struct {
	cell    directory.GroupID
	encoded string
}

// findMergeLog returns the lineage of the cell with id that has taken part in merge, or else its prevailing one.
func (i *invariants) findMergeLog(id directory.GroupID, merge *directory.Merge) *referenceLog {
	return cmp.Or(i.mergeLogs[mergeKey{id, fmt.Sprint(*merge)}], i.groups[id])
}

// applyMergeEntry applies a merge entry to the reference of a cell. It requires that no key ever has two owners.
func (i *invariants) applyMergeEntry(applied appliedEntry, data []byte) {
	log := applied.log
	entry, err := cell.DecodeMergeEntry(data)
	i.cluster.requireSuccess(err)
	merge, wasFrozen := &entry.Merge, log.cell.IsFrozen()
	isCommitted := i.applyMergeStep(log.cell, data)
	if log.purgedCell != nil {
		i.applyMergeStep(log.purgedCell, data)
	}
	isRecovery := applied.term == log.startTerm
	if key := (mergeKey{applied.group, fmt.Sprint(*merge)}); i.mergeLogs[key] == nil && !isRecovery {
		i.mergeLogs[key] = log
	}
	if wasFrozen && !log.cell.IsFrozen() && !isRecovery {
		if phase := i.findMergeLog(merge.Left, merge).cell.GetMergePhase(merge); phase == cell.MergeCommitted {
			i.cluster.Failf("cell %d resumes, although its merge has phase %d in cell %d", merge.Right, phase, merge.Left)
		}
	}
	if isCommitted {
		log.splitIndexes = append(log.splitIndexes, applied.index)
		right := i.findMergeLog(merge.Right, merge)
		// This also detects a commit that follows the resumption of the right cell.
		if !right.cell.IsFrozen() || right.cell.GetMergePhase(merge) != cell.MergeOpen || right.cell.GetRevision() >= log.cell.GetRevision() {
			i.cluster.Failf("cell %d absorbs cell %d, which is not frozen below that revision", merge.Left, merge.Right)
		}
		if !isRecovery {
			i.cluster.checkMergedRegionCount(merge, log, right)
		}
		log.inheritVersions(right.versions, merge.Keys, applied.index)
		right.isMerged = right.isMerged || !log.isSuperseded
		i.mergedStarts = append(i.mergedStarts, string(merge.Keys.Start))
	}
	if i.onMerge != nil && !isRecovery && !log.isSuperseded {
		i.onMerge(applied.holder, entry, isCommitted)
	}
}

func (i *invariants) applyMergeStep(reference *cell.Cell, data []byte) (isCommitted bool) {
	entry, err := cell.DecodeMergeEntry(data)
	i.cluster.requireSuccess(err)
	absorbed, err := reference.ApplyMerge(entry)
	i.cluster.requireSuccess(err)
	return absorbed != nil
}

func (c *Cluster) hasOpenMerge(group directory.GroupID) bool {
	reference := c.invariants.groups[group].cell
	return reference != nil && reference.GetMergeState().Open != nil ||
		c.invariants.root.Directory.FindOpenMerge(group) != nil
}

// ObserveMerges calls observe as the first replica applies each step of a merge. It replaces the previous observer.
func (c *Cluster) ObserveMerges(observe func(applier *Node, entry cell.MergeEntry, isCommitted bool)) {
	c.invariants.onMerge = observe
}

// MergeCell asks one node to remove the cell boundary at key.
func (c *Client) MergeCell(key []byte, done func(error)) {
	send := func(running *node.Node, respond func(*cutlinev1.MergeCellResponse, error)) {
		running.RequestMerge(directory.AdminPrincipalID, key, attemptTimeout, respond)
	}
	Request(chooseElement(c.random, c.nodes), 2*attemptTimeout, send, func(_ *cutlinev1.MergeCellResponse, err error) {
		c.cluster.Logf("the merge at %q returned error %v", key, err)
		done(err)
	})
}

// mergeAt repeats a merge through gateways until it is confirmed.
func (c *Cluster) mergeAt(key string, gateways ...*Node) {
	client := c.NewClient("merger", gateways...)
	c.retryUntilSuccess("a merge at "+key, func() (checker.Outcome, string) {
		err := Await(c, func(done func(error)) { client.MergeCell([]byte(key), done) })
		return checker.ClassifyError(err), fmt.Sprint(err)
	})
}

// mergeRandomCell is MergeCell for the child of any split. The loads address the initial cells by their IDs.
func (c *Client) mergeRandomCell(done func(error)) {
	isInitial := func(candidate directory.Cell) bool { return candidate.ID < directory.FirstChildID }
	if children := slices.DeleteFunc(c.cluster.ListCells(), isInitial); len(children) > 0 {
		c.MergeCell(chooseElement(c.random, children).Range.Start, done)
	} else {
		done(nil)
	}
}

// startMerges requests merges while the load runs, and interrupts about half of them.
func (i *injector) startMerges() (stop func()) {
	client, isStopped := i.NewClient("merger", i.Nodes...), false
	var scheduleMerge func(error)
	scheduleMerge = func(error) {
		i.Scheduler.Schedule(chooseDuration(i.random, pollInterval, maxMergeDelay), func() {
			if !isStopped {
				client.mergeRandomCell(scheduleMerge)
			}
		})
	}
	scheduleMerge(nil)
	i.ObserveMerges(func(applier *Node, entry cell.MergeEntry, isCommitted bool) {
		if isCommitted {
			i.counts["merge"]++
		} else if entry.Step == cell.ResumeStep {
			i.counts["aborted_merge"]++
		}
		if entry.Step != cell.KeepStep && i.random.IntN(5) == 0 {
			i.Scheduler.Schedule(chooseStepDelay(i), func() {
				if !isStopped {
					i.interruptMerge(applier, &entry.Merge)
				}
			})
		}
	})
	return func() {
		isStopped = true
		i.ObserveMerges(nil)
	}
}

func (i *injector) interruptMerge(applier *Node, merge *directory.Merge) {
	group := chooseElement(i.random, []directory.GroupID{merge.Left, merge.Right})
	members := i.ListReplicaNodes(group)
	victims := chooseElement(i.random, [][]*Node{{applier}, {chooseElement(i.random, members)}, members})
	i.interruptNodes(victims, "a merge", group, group)
	i.counts["interrupted_merge"]++
}
