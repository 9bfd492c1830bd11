# A lock waits for every cell that its holder wrote to (open)

**Found by.** The design of fences; see [leases](../leases.md).

**Symptom.** A lock stays taken after its lease has ended, for as long as a cell that its holder wrote to is unreachable.

**Cause.** A fenced write takes effect before the next holder acquires the lock, or not at all, whatever the clocks do. Suppose that a write has passed its lease check, and its
cell is then cut off from the lock but keeps its majority. That cell sees the same messages whether or not the lease has ended, so it applies the write whenever it
arrives. The lock's side cannot tell whether it has arrived. Freeing the lock would therefore let the write follow the next acquisition.

| Alternative, compared by reasoning | Result |
| --- | --- |
| Free the lock `MaxTimeout` after the end of its lease | The fence would depend on the clocks of the unreachable region in every partition. |
| Report each finished write to the lease | It needs a third commit per write, and a write in flight at the partition still blocks the lock. |
| Keep the highest token in each key | A former holder could write any key that its successor has not yet written. |

The wait is the cost of the guarantee, and stays. It ends when the cell returns or is recovered.

**Tests.** `TestKnownBugLockWaitsForUnreachableCellOfItsHolder` shows the wait, and `TestLockOutlastsDelayedWritesOfItsHolder` the write that it excludes.
