# Puts of a compared key made transactions of three groups time out

**Found by** independent testing of locks at 1b06090f. The fix of [shared-locks-starve-writes](shared-locks-starve-writes.md) had caused it, so no release has it.

**Symptom.** Beside 30 puts a second of the compared key, 128 callers committed about 1,500 transactions in 20 s instead of 16,000, and some timed out.

**Cause.** A Prepare for a reserved key was aborted if its transaction might hold other locks, and the key was nearly always reserved. Each abort also makes the coordinators of a loop take turns.

**Fix.** Such a Prepare waits for the reservation, unless it conflicts with the lock or the reservation of an older transaction. The same load commits 16,769.

**Failed attempt.** Waiting only if the Prepare is older than every holder of the key keeps wait-die exact. It ended the timeouts, but committed only 1,875.

**Cost.** An older transaction that shares the key may wait for the waiting one in another group. That [deadlock](reservation-deadlocks-transactions.md) has its own fix.

**Test.** `TestTwoPhaseWritesOfComparedKeyStarveNoTxnOfThreeGroups`.
