# Two transactions and a put waited for each other for 1 s

**Found by** a review of the fix of [writes-of-compared-key-starve-three-group-txns](writes-of-compared-key-starve-three-group-txns.md), which had caused it, so no release has it.

**Symptom.** Two transactions that compared one key and wrote another, beside a write of the compared key, ended only after the timeout of a step.

**Cause.** The younger one held a lock and waited for the reservation of the write. The write waited for the shared lock of the older one, which waited for the younger one.

**Fix.** A Prepare whose attempt may hold locks waits for a reservation only if it is older than every holder of the reserved keys, as wait-die requires. Otherwise it aborts, and the
coordinator repeats that part first and alone. It then holds nothing, and may wait for anyone. Such an abort does not make the coordinators of the key take turns, which had starved them.

**Cost.** In the simulation, 32 callers of three groups beside a continuously written compared key commit about half as many transactions: 15,600 instead of 30,500 in 5 s within a region, and 220 instead of 410 across regions.
With two such keys, the slowest took 270 ms instead of 33 ms within a region. Without a waiting write, nothing changes. A coordinator of 0.4 treats the abort as a conflict.

**Test.** `TestTwoPhaseReservationCausesNoDeadlock`.
