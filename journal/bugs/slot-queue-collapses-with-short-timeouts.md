# The slot queue completed no transaction once callers timed out before their turn

**Found by.** Independent testing of the revision slots at 8ef5a0f. A regression of the [slot queue](hot-late-cell-fails-etcd-writes.md).

**Symptom.** With a timeout of 500 ms, 100 callers of a cell that takes 122 transactions per second had no success in 10 s.

**Cause.** The queue admitted a backlog of 1 s whatever the timeout, so each revision went to a caller that had left.

**Fix.** A transaction is refused behind a backlog of half its timeout. The rule uses no deadline, which would depend on the clock of the gateway. The same run had 124 successes per second.

**Cost.** A call that would have waited for over half its timeout now fails. The timeout is that of the whole call, so a retry at a borrowed slot can still expire in the queue.

**Test.** `TestSlotKeepsItsRateAtTimeoutsBelowItsBacklog`.
