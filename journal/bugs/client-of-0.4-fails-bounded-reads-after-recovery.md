# The Go client of 0.4 failed its bounded reads after a recovery

Found by independent testing of the [fix for lost minimums](min-revision-confirms-lost-write.md), which introduced it. A client that had written any key during the outage got `ErrExpired` until its restart.

**Cause.** It sends the revision of its own writes as `min_revision`, also if they went to a healthy cell.

**Fix.** Beside `max_staleness_ms`, the cell checks only `after_revision`. `Store.Get` and `Store.List`, which that client does not use, set it themselves.

**Cost.** A client of 0.4 that passes both bounds is not told of a loss. One that passes only `MinRevision` can still fail for a later revision of its own.

**Test.** `TestMinRevisionInLostIntervalIsExpired`.
