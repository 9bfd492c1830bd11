# Expiry fell behind at 256 keys per commit

**Found by** independent testing of leases under load at a30d092.

**Symptom.** At 36,000 puts per second with a TTL to one cell, or 5,000 with fsyncs of 20 ms, keys stayed readable ever longer after their deadlines, until the memory budget refused puts.

**Cause.** A leader had one expiry command in flight, which ends 256 records, whereas puts are batched without that limit.

**Fix.** A leader counts the due records, and proposes a round of commands at the node's rate without waiting for their commits. Each command reads the time anew and has all commit delays
of its round, so none depends on the success of another. Apply is unchanged.

**Cost.** One scan of up to 65,536 index entries per round.

**Test.** `TestExpiryRateIsIndependentOfCommitLatency`.
