# A read with a minimum revision succeeded without the lost write

Found by independent testing of recovery at a6f3282a. `get --min-revision R` returned the value from before R, after a recovery had lost R.

**Cause.** The minimum was only compared with the position of the replica, which the recovery raises above the interval.

**Fix.** The replica that evaluates the read checks the minimum against its lost intervals. A read that falls back to a quorum carries it in `after_revision`, because the directory
of its node may not have the recovery yet. A Go client that required its own lost write reports that once, and then requires a current revision.

**Cost.** Such a read also fails if the write was kept, or if the revision came from another cell.

**Tests.** `TestMinRevisionInLostIntervalIsExpired`, `TestLostOwnWriteIsReportedOnce`.
