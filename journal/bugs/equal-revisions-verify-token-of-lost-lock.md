# Two locks of one lease shared a token

**Found by** independent testing of fences at 743a829. a30d092 has it too.

**Symptom.** One lease acquired locks in 32 cells at once, and two got the same revision. After another lease had taken one of them, a write with its token was accepted.

**Cause.** A token named a lease and a revision, but no key. Every 15th cell has the same revision class, and any cell of the lease could verify a token.

**Fix.** A token also names a key of its acquisition, and only the cell of that key verifies it. The lease caches a hash of both, which apply treats like a revision, so no feature level is needed.
A token without a key is refused if two cells can have given its revision to keys of the lease (`Directory.MayShareRevision`). Every write checks that, because the lease can gain keys after a verification.

**Rejected without a trial.**

- The cell's own revision slot for each further acquisition. The first acquisition would still use the whole class, and the slot's queue [failed native locks](etcd-backlog-fails-native-locks.md).
- A verification that waits for all cells of the lease, and fails if one has lost an acquisition at that revision. Cells would keep lost acquisitions without bound, and the other lock would lose its fence.
- Refusing every token without a key. That breaks programs in clusters whose revisions are all distinct.

**Failed attempt.** Treating every revision from before the last upgrade as classless refused valid tokens of a30d092 in a cluster of two cells. Only those of 7bd288b are.

**Cost.** A program that builds the tokens of further locks itself must add the key, unless its cluster stays below 16 cells and does not split. Each fenced write carries the key in a header.

**What remains.** The node decides from its own directory. Until that has a recent split, as in the second after a partition, it can take a shared revision for unique. Waiting for the root would stop
fenced writes in a region that is cut off. `TestKnownBugNodeWithoutRecentSplitAcceptsSharedTokenWithoutKey` shows it.

**Tests.** `TestLockAtSameRevisionVerifiesNoTokenOfLostLock`, `TestTokenOfClasslessRevisionNeedsKeyAcrossCells` and `TestMayShareRevisionCoversAllFormerOwnersOfTwoKeys`. The tests of locks from 7bd288b now send the key.
`TestTokenOfClasslessRevisionNeedsNoKeyWithinOneCell` covers such a token without a key, for a lease whose keys lie in one cell.

**Later.** [One fencing mechanism](../keyed-fences.md) has replaced this fix and its tests, and has ended the rest.
