# A mass expiry in a key group exceeded the rate of the node, and stalled other cells

**Found by** independent testing of expiries at 1cbb761. c5dc526 exceeded the rate too. The stall was a regression of the [second fix of starved keys](lease-churn-starves-key-expiry.md).

**Symptom.** 1.5M keys of one group expired at up to 1.1M per second, against a limit of 50,000. Puts to other cells waited up to 5.3 s, and leaders changed.

**Cause.** A command deletes up to 10,256 keys to complete a group, but took the rate of 256. Each pass of the loop proposed all commands that had become due during the previous one.

**Fix.** A round divides its due records into batches by the rule of apply, and each command takes the rate of its own batch. In the same run, the peak was 61,536 in a second, the slowest put took 89 ms, and no leader changed.

**Cost.** Those keys take 30 s to expire, as the limit implies.

**Test.** `replica.TestBatchThatCompletesKeyGroupTakesRateOfAllItsKeys`.
