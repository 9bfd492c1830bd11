# A recovery that lost the key of a lock left two valid fences

**Found by.** An audit of the documented limits at 7bd288b.

**Symptom.** The lease was in a healthy cell. A second client acquired the lock, and the fenced writes of both succeeded.

**Cause.** Only a recovery of the lease's own cell invalidated its fence.

**Fix.** A fence is also invalid if a cell with keys of the lease was recovered after its first key. Comparing with the grant failed: it also fenced a
next holder whose lease was older than the recovery. No lock is acquired in a recovered cell before a barrier
(`internal/frontend/leases/recovery_barrier.go`) has told every cell of leases about the recovery, and has made earlier checks stale in all cells.

**Cost.** The lost put does not say whose it was, so new locks in a recovered cell wait for as long as any cell of leases is unavailable, and up to 70
s for any other cell. A holder whose lock is intact is fenced too once it has written to a recovered cell. A lease with keys has 8 more bytes. The
cell state has format 3.

**Test.** `TestHolderIsFencedAfterPutOfItsLockIsLost` and `TestLostLockWaitsForRegionOfItsHolder`.
