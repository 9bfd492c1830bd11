package node

import (
	"cmp"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/directory"
)

// The quotas of the namespaces on a node can exceed its memory budget. Their history would then make the node refuse all
// puts for good, because it is within those quotas. A node that lacks memory therefore compacts the largest histories itself.
const (
	historyTrimInterval = time.Second
	// historyTrimPercent of the memory budget is below the use at which replicas move; see getSpace.
	historyTrimPercent = 80
	// All histories together keep 1/historyShareDivisor of the budget, so that other data does not end every watch.
	historyShareDivisor = 16
	// maxSteppingCount bounds the namespaces for which startDueSteps has a request in flight.
	maxSteppingCount = 256
)

// namespaceHistory is the size of the history of one namespace.
type namespaceHistory struct {
	target                  namespace.Target
	liveBytes, historyBytes int64
}

// trimNamespaceHistories runs on controlLoop, and schedules itself again once its requests have ended.
func (n *Node) trimNamespaceHistories() {
	n.startDueSteps()
	budgetBytes := n.Memory.GetBudgetBytes()
	scheduleNext := func() { n.controlLoop.PostAfter(historyTrimInterval, n.trimNamespaceHistories) }
	excessBytes := measureTrimExcess(n.GetDirectory(), n.GetUsage().MemoryBytes, budgetBytes)
	if excessBytes <= 0 {
		scheduleNext()
		return
	}
	n.measureHistories(func(histories []namespaceHistory) {
		targets := planHistoryTrim(histories, excessBytes, budgetBytes/historyShareDivisor)
		n.purgeHistories(targets, scheduleNext)
	})
}

// startDueSteps completes the pending writes and the compactions in the cells that this node leads, so that those depend
// on no client. It runs on controlLoop.
func (n *Node) startDueSteps() {
	current := n.GetDirectory()
	for index := range current.Namespaces {
		record := &current.Namespaces[index]
		if record.State != directory.NamespaceOpen || slices.Contains(n.namespaces.steppingIDs, record.ID) {
			continue
		}
		if len(n.namespaces.steppingIDs) >= maxSteppingCount {
			return
		}
		target := namespace.NewTarget(record)
		if n.Replicas.IsNamespaceStepDue(current.Cells[current.FindCellIndex(target.Prefix)].ID, &target) {
			n.startNamespaceSteps(record.ID, target)
		}
	}
}

// startNamespaceSteps purges target, the namespace with id, unless this node is doing so. It runs on controlLoop.
func (n *Node) startNamespaceSteps(id uint64, target namespace.Target) {
	if slices.Contains(n.namespaces.steppingIDs, id) {
		return
	}
	n.namespaces.steppingIDs = append(n.namespaces.steppingIDs, id)
	n.purgeHistories([]namespace.Target{target}, func() {
		n.namespaces.steppingIDs = slices.DeleteFunc(n.namespaces.steppingIDs, func(other uint64) bool { return other == id })
	})
}

// measureTrimExcess returns the bytes that a trim should free. During a restore those are none: a purge would reopen a
// namespace, whose leases would then run, and whose deleted rows a further attempt would store again.
func measureTrimExcess(current *directory.Directory, usedBytes, budgetBytes int64) int64 {
	if budgetBytes == 0 || current.IsRestoring() {
		return 0
	}
	return usedBytes - budgetBytes/100*historyTrimPercent
}

// measureHistories calls done with the namespaces that have a replica on this node, as far as their cells answer.
func (n *Node) measureHistories(done func([]namespaceHistory)) {
	var histories []namespaceHistory
	pendingCount := 1
	finishRead := func() {
		if pendingCount--; pendingCount == 0 {
			done(histories)
		}
	}
	current := n.GetDirectory()
	for index := range current.Namespaces {
		record := &current.Namespaces[index]
		target := namespace.NewTarget(record)
		membership := current.Cells[current.FindCellIndex(target.Prefix)].Membership
		if record.State != directory.NamespaceOpen || !membership.HasNode(n.endpoint.GetNodeID()) {
			continue
		}
		pendingCount++
		n.sendNamespaceRequest(namespace.KindDescribe, &target, func(response *namespace.Response) {
			switch {
			case response == nil:
			case response.Status == namespace.StatusOK:
				histories = append(histories, namespaceHistory{target, response.LiveBytes, response.HistoryBytes})
			case response.Status == namespace.StatusDiscontinued && !response.HasSuspendedLeases():
				// This reopens the namespace, and frees the history that its recovery has compacted.
				n.purgeHistories([]namespace.Target{target}, finishRead)
				return
			}
			finishRead()
		})
	}
	finishRead()
}

// planHistoryTrim returns targets whose reduced quotas free excessBytes, from the largest of histories on, and leave
// keptBytes in all.
func planHistoryTrim(histories []namespaceHistory, excessBytes, keptBytes int64) (targets []namespace.Target) {
	var totalBytes int64
	for _, history := range histories {
		totalBytes += history.historyBytes
	}
	excessBytes = min(excessBytes, totalBytes-keptBytes)
	slices.SortStableFunc(histories, func(left, right namespaceHistory) int { return cmp.Compare(right.historyBytes, left.historyBytes) })
	for _, history := range histories {
		if excessBytes <= 0 {
			break
		}
		history.target.QuotaBytes = history.liveBytes + max(history.historyBytes-excessBytes, 0)
		targets = append(targets, history.target)
		excessBytes -= history.historyBytes
	}
	return targets
}

// purgeHistories purges each of targets down to its quota, which applies only to these requests, and then calls done.
func (n *Node) purgeHistories(targets []namespace.Target, done func()) {
	if len(targets) == 0 {
		done()
		return
	}
	n.sendNamespaceRequest(namespace.KindPurge, &targets[0], func(response *namespace.Response) {
		if response == nil || !response.HasMore {
			targets = targets[1:]
		}
		n.purgeHistories(targets, done)
	})
}

// sendNamespaceRequest calls done on controlLoop, with nil after a failure.
func (n *Node) sendNamespaceRequest(kind namespace.Kind, target *namespace.Target, done func(*namespace.Response)) {
	target.DiscardsValues = kind == namespace.KindPurge && n.Gateway.ShouldDiscardValues(target.Prefix)
	operation := (&namespace.Request{Kind: kind}).BuildOperation(target)
	n.Gateway.Execute([]*cutlinev1.Operation{operation}, func(borrowed *cutlinev1.Result) {
		var response *namespace.Response
		if borrowed.Error == nil {
			if decoded, err := namespace.DecodeResponse(borrowed.Clone()); err == nil {
				response = decoded
			}
		}
		n.controlLoop.Post(func() { done(response) })
	})
}
