package client

import (
	"cmp"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// The lost nodes of a forced recovery cannot tell their restart from one in a partition. The Client can:
//
//  1. A and B are lost, and their cell is recovered from C, which reports that fork to the Client.
//  2. A and B restart, reach no survivor, and elect a leader. They report a lineage without the fork.
//  3. A acknowledges a put that will be dropped once A meets C. The Client treats that outcome as unknown, and retries.
//
// A node that has merely missed the recovery keeps serving the other keys (journal/client-lineages.md).

// missedFork is a recovery that the node of a connection lacks, or has lacked.
type missedFork struct {
	id   uint64
	keys Range
	// reportedAt is endOfTime until the node has reported the fork. Lost replicas may have answered the attempts before it.
	reportedAt time.Duration
}

func getForkKeys(fork *cutlinev1.Fork) Range { return Between(string(fork.Start), string(fork.End)) }

func hasFork(lineage *cutlinev1.Lineage, id uint64) bool {
	return slices.ContainsFunc(lineage.GetForks(), func(fork *cutlinev1.Fork) bool { return fork.Id == id })
}

func isLaterLineage(left, right *cutlinev1.Lineage) bool {
	return cmp.Or(cmp.Compare(left.GetRootRecoveredAt(), right.GetRootRecoveredAt()), cmp.Compare(left.GetVersion(), right.GetVersion())) > 0
}

// recordLineage precedes the results of response. It adopts the lineage of source once that node has a cluster time.
func (c *Client) recordLineage(source *connection, response *cutlinev1.BatchResponse, now time.Duration) {
	source.lineage = cmp.Or(response.Lineage, source.lineage)
	if response.ClusterTime == 0 || !isLaterLineage(source.lineage, c.lineage) {
		source.updateMissedForks(c.lineage, now)
		return
	}
	for _, fork := range source.lineage.Forks {
		if !hasFork(c.lineage, fork.Id) {
			c.lostRevisions.recordFork(fork, c.GetHighestRevision(), response.ClusterTime)
		}
	}
	c.lineage = source.lineage
	for _, target := range c.endpoints {
		if target.connection != nil {
			target.connection.updateMissedForks(c.lineage, now)
		}
	}
}

// updateMissedForks follows each change of n.lineage or of latest.
func (n *connection) updateMissedForks(latest *cutlinev1.Lineage, now time.Duration) {
	isMissed := func(id uint64) bool {
		return n.lineage != nil && isLaterLineage(latest, n.lineage) && !hasFork(n.lineage, id)
	}
	for index := range n.missedForks {
		if missed := &n.missedForks[index]; !isMissed(missed.id) || !hasFork(latest, missed.id) {
			missed.reportedAt = min(missed.reportedAt, now)
		}
	}
	for _, fork := range latest.GetForks() {
		isListed := func(missed missedFork) bool { return missed.id == fork.Id && missed.reportedAt == endOfTime }
		if isMissed(fork.Id) && !slices.ContainsFunc(n.missedForks, isListed) {
			n.missedForks = append(n.missedForks, missedFork{id: fork.Id, keys: getForkKeys(fork), reportedAt: endOfTime})
		}
	}
}

// checkAttempt returns a retryable failure if the lost replicas of a recovery may have answered an attempt from sentAt.
func (n *connection) checkAttempt(isWrite bool, sentAt, now time.Duration, usesKeys func(Range) bool) *cutlinev1.Error {
	n.missedForks = slices.DeleteFunc(n.missedForks, func(missed missedFork) bool { return missed.reportedAt < now-2*cutlinev1.MaxTimeout })
	if !slices.ContainsFunc(n.missedForks, func(missed missedFork) bool { return sentAt <= missed.reportedAt && usesKeys(missed.keys) }) {
		return nil
	}
	code := cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
	if isWrite {
		code = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	}
	return cutlinev1.Errorf(code, "%s has missed a forced recovery of these keys; let it reach the other nodes", n.endpoint.address)
}

// checkResult returns result, or the failure of checkAttempt in its place.
func (n *connection) checkResult(pending *call, result *cutlinev1.Result, now time.Duration) *cutlinev1.Result {
	operation := &cmp.Or(pending.original, pending).operation
	failure := n.checkAttempt(operation.Type.IsWrite(), pending.attemptSentAt, now, func(keys Range) bool {
		return usesKeys(operation.Decode(), keys)
	})
	if failure == nil || result.Error.GetCode().IsRefusal() {
		return result
	}
	return &cutlinev1.Result{Id: result.Id, Error: failure}
}

// checkUnaryTxn is checkResult for the outcome err of request, if that is a transaction. It locks the mutex.
func (c *Client) checkUnaryTxn(carrier *connection, request writeRequest, sentAt time.Duration, err error) error {
	txn, isTxn := request.(*cutlinev1.TxnRequest)
	if failure := cutlinev1.FindError(err); !isTxn || err != nil && (failure == nil || failure.Code.IsRefusal()) {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if failure := carrier.checkAttempt(true, sentAt, c.getElapsed(), func(keys Range) bool { return accessesKeys(txn, keys) }); failure != nil {
		return failure
	}
	return err
}

func accessesKeys(request *cutlinev1.TxnRequest, keys Range) bool {
	return slices.ContainsFunc(request.ListAccesses(), func(access cutlinev1.TxnAccess) bool {
		return keys.Contains(string(access.Key)) || len(access.End) > 0 && keys.overlaps(Between(string(access.Key), string(access.End)))
	})
}

// usesKeys reports whether operation may read or write one of keys.
func usesKeys(operation *cutlinev1.Operation, keys Range) bool {
	if operation.Type.IsTxn() {
		request, _ := operation.DecodeTxn() // An invalid one has no accesses.
		return accessesKeys(request, keys)
	}
	if len(operation.End) > 0 || operation.Type == cutlinev1.OperationType_OPERATION_TYPE_LIST {
		return keys.overlaps(Between(string(operation.Key), string(operation.End)))
	}
	return keys.Contains(string(operation.Key))
}

func (r Range) overlaps(other Range) bool { return !r.Intersect(other).IsEmpty() }
