# The upgrade recorded the wrong key as a lock

**Found by** independent testing of locks at b39ac9e. Fixed only for keys that are older than the lease.

**Symptom.** On 7bd288b, a lease acquired a lock and then overwrote an existing key. After the upgrade it made a fenced write. The lock was deleted and acquired by another lease, and both had valid fences.

**Cause.** The [adoption of earlier locks](lock-from-before-upgrade-is-not-tracked.md) selected the key with the lowest create revision. That is the age of the key, not of its attachment.

**Fix.** A key from before the grant now counts from its last write.

**Cost.** No further round: the adoption carries the revision of the grant.

**What remains.** The reported case is not fixed, because its other key was created after the grant. That row equals the row of a lock that its holder has rewritten. Break such a lock by revoking its lease.

**Test.** `TestLockFromBeforeUpgradeFencesItsHolder` has a second key that is older than the lease. No test has the reported order of writes.
