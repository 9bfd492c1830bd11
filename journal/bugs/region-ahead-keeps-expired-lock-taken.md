# A lock never expired if its holder had written to a region that was over 3 s ahead

**Found by** independent testing of clock offsets after c04f4fc1. Release 0.4 has it too.

**Symptom.** With one region 3.1 to 4.5 s ahead, a lock with a TTL of 3 s and one fenced write in that region was still taken after 25 s. In the simulation, a key whose deletion a recovery had lost also remained while the region of its lease was that far ahead.

**Causes and fixes.**

| Offset | Cause | Fix |
| --- | --- | --- |
| Over 3 s | The deletions wait for the revision of the fence round, which outlasted the 2 s of a release. The next release got a revision that was just as far ahead. The repair after a recovery did the same with the revision at which a lease was absent. | The timeouts exclude that wait, as [that of a Resolve](home-ahead-keeps-keys-locked.md) does. A release takes the offset from the revisions of its fence round, because its own node may be the one that is ahead. |
| Over 4 s | A node derives the deadline of a step from its timeout, plus 2 s. The step had thus expired when it reached the region that was ahead. | The deadline of a release or an attachment is at least 7 s ahead. Both are idempotent, and a call with the default timeout already gave them a later one. |

**Cost.** A waiting release counts towards the limit of its cells for up to 4 s longer.

**Test.** `TestLockExpiresAfterWriteToRegionThatIsAhead` and `TestKeyExpiresAfterItsDeletionIsLostWhileLeaseIsAhead`. On real nodes, an expired and a closed lock were both acquired again at offsets of 3.5 and 4.5 s.

## Open

A revocation has the timeout of its call, and each retry repeats the fence round. So it succeeds only if one attempt outlasts the offset minus 1 s. On real nodes, `Lock.Close` succeeded at 3.5 s, and reported an unknown outcome at 4.5 s. The leader of the lease then completes the release.

No fix was attempted. A retry would have to carry the revision of the first fence round, which changes the protocol. `TestKnownBugShortRevocationsFailWhileRegionIsAhead` shows it.
