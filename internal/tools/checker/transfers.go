package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
)

// balances holds the known values of the accounts of one ledger.
type balances map[ByteString]int64

// setBalance records row, which is nil for an absent account. The checks of single keys reject a malformed value.
func (b balances) setBalance(account ByteString, row *Row) {
	b[account] = 0
	if row != nil {
		b[account], _ = strconv.ParseInt(string(row.Value), 10, 64)
	}
}

// checkLedgers checks the sum of each ledger in every audit, snapshot and feed that shows all of its accounts.
func (v *verifier) checkLedgers() {
	for _, ledger := range v.history.Ledgers {
		var accounts []*keyHistory
		for _, account := range ledger.Accounts {
			compareKey := func(key *keyHistory, account ByteString) int { return cmp.Compare(key.key, account) }
			if index, isUsed := slices.BinarySearchFunc(v.keys, account, compareKey); isUsed {
				accounts = append(accounts, v.keys[index])
			}
		}
		v.checkReadSums(accounts)
		for _, feed := range v.history.Feeds {
			if feed.Start <= ledger.Accounts[0] && isBelowEnd(ledger.Accounts[len(ledger.Accounts)-1], feed.End) {
				v.checkFeedSums(ledger, feed)
			}
		}
	}
}

func (v *verifier) checkSum(state balances, describeSource func() string) {
	var sum int64
	for _, balance := range state {
		sum += balance
	}
	if v.report.countCheck(PromiseConstantSum, sum != 0) {
		v.report.addViolation(PromiseConstantSum, "the balances %v have the sum %d in %s", state, sum, describeSource())
	}
}

func (v *verifier) checkReadSums(accounts []*keyHistory) {
	type source struct {
		cut  uint64
		asOf int64
		txn  int
	}
	states := map[source]balances{}
	for _, account := range accounts {
		for _, read := range account.reads {
			var origin source
			if read.snapshot != nil {
				origin = source{cut: read.snapshot.Cut, asOf: read.snapshot.AsOf}
			} else if origin = (source{txn: read.operation.Txn}); origin.txn == 0 {
				continue
			}
			if states[origin] == nil {
				states[origin] = balances{}
			}
			states[origin].setBalance(account.key, read.row)
			if len(states[origin]) == len(accounts) {
				v.checkSum(states[origin], read.String)
			}
		}
	}
}

// checkFeedSums replays feed, and checks the sum at the end of each completed cut, or at each revision through the
// progress of a watch.
func (v *verifier) checkFeedSums(ledger *Ledger, feed *Feed) {
	progress := feed.GetLastBatch().Revision
	getStep := func(change *Change) int64 { return change.Revision }
	if feed.Kind == FeedChanges {
		progress = int64(feed.GetLastBatch().CompletedCut)
		getStep = func(change *Change) int64 { return int64(change.Cut) }
	}
	var changes []*Change
	for _, batch := range feed.Batches {
		for index := range batch.Changes {
			if change := &batch.Changes[index]; getStep(change) <= progress && slices.Contains(ledger.Accounts, change.Key) {
				changes = append(changes, change)
			}
		}
	}
	slices.SortStableFunc(changes, func(a, b *Change) int { return cmp.Compare(getStep(a), getStep(b)) })
	state := balances{}
	for index, change := range changes {
		state.setBalance(change.Key, change.getLiveRow())
		isEndOfStep := index+1 == len(changes) || getStep(changes[index+1]) > getStep(change)
		if isEndOfStep && len(state) == len(ledger.Accounts) {
			v.checkSum(state, func() string { return fmt.Sprintf("%v after %s", feed, formatEvent(change)) })
		}
	}
}

// separateLostTransfers adapts surviving, which has the operations of c.history, to the transactions across cells with a
// part in a lost interval. A recovery may keep any of the parts of such a transaction, in any of its cells
// (docs/fault-model.md). Those become independent writes with an unknown outcome, and their ledger has no constant sum.
func (c *recoveryChecker) separateLostTransfers(surviving *History) {
	isLost := map[int]bool{}
	for _, part := range c.history.Operations {
		mayBeIn := func(lost LostRange) bool {
			isUndetermined := part.Outcome == OutcomeUnknown && int64(part.Call)/1000-lagThreshold < lost.Through
			return lost.overlaps(part.Key, part.Key+"\x00") && (isUndetermined || lost.contains(part.Revision))
		}
		if part.IsCrossCell && slices.ContainsFunc(c.Ranges, mayBeIn) {
			isLost[part.Txn] = true
		}
	}
	isUnbalanced := map[ByteString]bool{}
	for index, part := range surviving.Operations {
		if !isLost[part.Txn] {
			continue
		}
		original := c.history.Operations[index]
		mayHaveEffect := part.isWrite() &&
			(original.Outcome == OutcomeOK || original.Outcome == OutcomeUnknown || original.IsRetried)
		part.forgetResult(mayHaveEffect)
		part.isSeparated = true
		isUnbalanced[part.Key] = isUnbalanced[part.Key] || mayHaveEffect
	}
	surviving.Ledgers = slices.DeleteFunc(slices.Clone(surviving.Ledgers), func(ledger *Ledger) bool {
		return slices.ContainsFunc(ledger.Accounts, func(account ByteString) bool { return isUnbalanced[account] })
	})
}
