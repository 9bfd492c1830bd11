# Expiring leases stopped the expiry of keys in their cell

**Found by** independent testing of leases at c5dc526. a30d092 has it too.

**Symptom.** With 6,000 to 10,000 leases expiring each second on four saturated CPUs, a key with a TTL of 2 s in their cell stayed readable for 10 to 28 s more.

**Cause.** A round has as many commands as its due records need. Each command carried the time of its proposal, and leases come first. On a busy loop, the leases that became due during
the round filled the commands that were counted for keys, in every round.

**Fix.** The last command of a round, and every second one before it, carries the time of the start of the round. The others keep the current time, so a backlog of keys still delays no lock by more than one batch.

**Cost.** A lease that becomes due during a round waits for one more command.

**What remains.** On saturated CPUs a round takes seconds, because each command waits for the loop. In the same setup, the key was 0.6, 2.0, 4.3 and 8.1 s late, against 10.4 and 16.9 s in
alternating runs without the fix. The leases themselves were up to 2 s late.

**Test.** `replica.TestLeasesThatBecomeDueDuringRoundDisplaceNoKey`.
