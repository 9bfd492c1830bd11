# A read with a minimum revision succeeded without the lost write

Found by independent testing of recovery at a6f3282a. `get --min-revision R` returned the value from before R, after a recovery had lost R.

**Cause.** The minimum was only compared with the position of the replica, which the recovery raises above the interval.

**Fix.** The replica that evaluates the read checks the caller's minimum against its lost intervals. That minimum travels in `after_revision`, so neither a fallback to a quorum nor the Go client replaces it.

**Failed attempt.** The first version checked `min_revision` itself, and let the Go client report the loss of its own write once.
That [hid an explicit minimum](own-write-hides-lost-min-revision.md), and [failed the client of 0.4 for good](client-of-0.4-fails-bounded-reads-after-recovery.md).

**Cost.** Such a read also fails if the write was kept, or if the revision came from another cell.

**Test.** `TestMinRevisionInLostIntervalIsExpired`.
