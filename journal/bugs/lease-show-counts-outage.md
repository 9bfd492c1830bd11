# `lease show` counted an outage

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** Directly after a restart, a lease with its whole TTL had `remaining_ms` 0.

**Cause.** A new leader serves reads before its first entry shows the outage to the cell.

**Fix.** A read of leases adds the outage that an entry at the current time would show.

**Cost.** None.

**Test.** `TestReadBeforeFirstEntryExcludesOutage`.
