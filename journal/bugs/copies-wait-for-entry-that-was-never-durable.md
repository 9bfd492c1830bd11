# Replicas on copies waited for an entry that was never durable

**Found by** independent testing of consensus at 7bd288b.

**Symptom.** A cell had no leader for 40 s with three live nodes, until one of the copies was restarted.

**Cause.** An admission reply named the last entry in memory. Two copied disks took it as the floor for their votes, and its only holder was then
killed before the write ended. No log could reach the floor.

**Fix.** The reply waits for the group's pending WAL writes.

**Cost.** An admission can take one more fsync.

**Tests.** `TestCopiesAwaitNoEntryThatWasNeverDurable`, and the script `admission/durable_reply`.
