# Two locks of one lease share a token (open)

**Found by** independent testing of fences at 743a829. a30d092 has it too.

**Symptom.** One lease acquired locks in 32 cells at once, and two got the same revision. After another lease had taken one of them, a write with its token was accepted.

**Cause.** A token names a lease and a revision, but no key. Every 15th cell has the same revision class, and any cell of the lease may verify a token.

**State.** No fix was tried. There are three options:

- The key in the token. Only new clients would send it.
- The cell's own revision slot for each further acquisition of a lease. It would share the queue of etcd transactions, which [failed native locks](etcd-backlog-fails-native-locks.md).
- A verification that waits for all cells of the lease, and fails if one has lost an acquisition at that revision. Cells would have to keep their lost acquisitions.

**Test.** `TestKnownBugLocksWithEqualRevisionsShareToken`.
