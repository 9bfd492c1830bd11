# Expiring leases stopped the expiry of keys in their cell

**Found by** independent testing of leases at c5dc526. a30d092 has it too.

**Symptom.** With 6,000 to 10,000 leases expiring each second on four saturated CPUs, a key with a TTL of 2 s in their cell stayed readable for 10 to 28 s more.

**Cause.** A round has as many commands as its due records need. Each command carried the time of its proposal, and leases come first. On a busy loop, the leases that became due during
the round filled the commands that were counted for keys, in every round.

**Fix.** The last command of a round, and every second one before it, carries the time of the start of the round. The others keep the current time, so a backlog of keys still delays no lock by more than one batch.

**Cost.** A lease that becomes due during a round waits for one more command.

**Second cause.** Each command of a round waited for a timer, and so for a pass of the busy loop. A round took seconds, and the key was still 0.6 to 8.3 s late.

**Second fix.** A round may use the rate that its node has left unused since the start of that round, and proposes at once each command whose share is due. Each command still reads the time and
the steps of the clock itself, so nothing expires early. With 20 s of the same load, the key was 0.3 to 0.5 s late in five runs, against 1.6, 7.5 and 8.3 s between them.

**Its cost.** After a long pass of the loop, one entry has the batches of up to 100 ms. The other cells of the loop wait for its apply. Both fixes had [regressions](key-backlog-of-other-cells-delays-leases.md).
The runs had 7,100 to 9,300 grants/s, against 6,800 to 9,600.

**Tests.** `replica.TestLeasesThatBecomeDueDuringRoundDisplaceNoKey`, `replica.TestBusyLoopExpiresAtRateOfNode`.
