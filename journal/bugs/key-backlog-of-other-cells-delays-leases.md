# A backlog of keys in other cells delayed leases twice

**Found by** independent testing of expiries at 1cbb761. Both symptoms were regressions of the [fixes of starved keys](lease-churn-starves-key-expiry.md).

**Symptom.** With about 218 backlogged cells on their leader, leases were 1.5 s late at the median, against 0.7 s at c5dc526. A mass expiry of keys of 3 KB stopped other cells for up to 0.7 s, against 0.1 s.

**Cause.** A command that had waited for the rate of its node still carried the time of the start of its round, although that round had no key to protect. A long pass of the loop proposed up to a whole round.

**Fix.** Only a round that has counted a key limits the time of its commands. A pass uses at most 100 ms of unused rate, which is about 5,000 records.

**Cost.** A loop whose passes take longer than 100 ms expires fewer than 50,000 records per second.

**Tests.** `replica.TestRoundWithoutKeysEndsLeasesThatBecomeDueMeanwhile` and `replica.TestLongPassOfLoopProposesBoundedPartOfRound`.
