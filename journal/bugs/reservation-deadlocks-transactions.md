# Two transactions and a put waited for each other for 1 s

**Found by** a review of the fix of [writes-of-compared-key-starve-three-group-txns](writes-of-compared-key-starve-three-group-txns.md), which had caused it, so no release has it.

**Symptom.** Two transactions that compared one key and wrote another, beside a write of the compared key, ended only after the timeout of a step.

**Cause.** The younger one held a lock and waited for the reservation of the write. The write waited for the shared lock of the older one, which waited for the younger one.

**Fix.** A Prepare whose attempt may hold locks waits for a reservation only if it is older than every holder of the reserved keys, as wait-die requires. Otherwise it passes the reservation if its transaction has
started before it, and else aborts. A retry thus waits only for the writes that preceded the transaction. Such an abort does not make the coordinators of the key take turns, which had starved them.

**Failed attempts.**

- Repeating the aborted part first and alone, where it may wait for anyone, starved transactions with many such keys. Independent testing saw them time out.
- Letting every earlier transaction pass was fastest, but delayed an expiry and a write of three groups beyond the limits of their tests.

**Cost.** Commits in the simulation, and in brackets the slowest, of two seeds. Every compared key is written continuously. Without a waiting write, nothing changes. A coordinator of 0.4 treats the abort as a conflict, and passes no reservation.

| Load | With the deadlock | First attempt | Now |
| --- | --- | --- | --- |
| 32 callers, one key, one region, 5 s | 30,500 (16 ms) | 15,600 (24 ms) | 15,800 (49 ms) |
| The same across regions | 410 (0.7 s) | 220 (1.1 s) | 260 (1.3 s) |
| Two keys across regions | 410 (0.7 s) | 190 (1.3 s) | 190 (3.4 s) |
| 16 callers, 12 keys across regions, 25 s | 655 (2.2 s) | 110 (8.2 s) | 390 (2.7 s) |

**Tests.** `TestTwoPhaseReservationCausesNoDeadlock`, and `TestTwoPhaseWritesOfManyComparedKeysStarveNoTxn` for the first attempt.
