# A chain of reservations delayed transactions for 6 s

**Found by** 60 seeds of `TestTwoPhaseWritesOfManyComparedKeysStarveNoTxn`, of which 7 failed, on release 0.5 too. CI runs two.

**Symptom.** 16 callers read 12 keys in two regions, and each key was written continuously. A transaction took up to 5.9 s, and a write 2.4 s.

**Cause.** A Prepare that was older than every holder of a reserved key waited for the reserving write, as [wait-die allows](reservation-deadlocks-transactions.md). It kept its locks in the other region meanwhile.
The younger holders waited there in the same way, for still younger ones. The chain had no cycle, but each link took a commit between regions. The oldest transaction was last, its steps timed out after 1 s, and its next attempt joined a new chain.

**Fix.** A Prepare passes a reservation if its transaction has started before it, and the reserving write still waits for any lock. Before, that lock had to be older. If the keys are unlocked, the write is about to run, and the Prepare waits.

| A Prepare of an earlier transaction passes | Slowest transaction | Commits in 13 s | Slowest write | Writes |
| --- | --- | --- | --- | --- |
| Behind an older lock (before) | 5.9 s | 184 | 2.4 s | 11,400 |
| Also once the reservation is 250 ms old | 2.1 s | 249 | 1.5 s | 13,200 |
| Also once the transaction is 500 ms old | 2.1 s | 254 | 1.6 s | 13,200 |
| Also once the transaction is 250 ms old | 1.7 s | 290 | 1.2 s | 12,100 |
| Always | 1.4 s | 309 | 1.2 s | 12,100 |
| **Behind any lock** | 1.4 s | 312 | 1.2 s | 12,100 |

The times are the maxima of 30 seeds, and of 60 in the last row. The counts are means. The last rule was chosen because it needs no constant, and because a backlog of earlier transactions cannot take an unlocked key from an expiry.

A later run of 100 seeds timed all 29,487 transactions. The slowest took 1.54 s, so the known issue of 4 to 6 s, which preceded the fix, was removed.
