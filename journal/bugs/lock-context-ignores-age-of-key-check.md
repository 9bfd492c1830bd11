# A new call of `Lock.GetContext` was live over a TTL after the last read of its key

**Found by** independent testing of the [fix for late timers](lock-context-outlives-late-timers.md).

**Symptom.** Just after a pause of the holder, its context was live 2.2 s after a takeover behind a partition, with a TTL of 2 s.

**Cause.** The call compared only the age of the last renewal.

**Fix.** Renewals and reads of the key share one mechanism, whose age each call compares.

**Cost.** One more reading of the clocks in each call.

**Test.** `client.TestGetContextEndsLockWithoutItsTimer`.
