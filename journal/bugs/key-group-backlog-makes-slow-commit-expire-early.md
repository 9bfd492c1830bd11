# A backlog of key groups delayed locks, and let a key expire early

**Found by** independent testing of expiries at 323203c. A regression of [charging a batch for its whole key group](key-group-expiry-stalls-other-cells.md).

**Symptom.** 29 cells of a node each expired a group of 10,000 keys. Locks, leases and TTLs of its other cells ended 4 to 5 s late. After a commit of 1 s and the loss of its leader, a TTL of 12 s ended after 11.3 s.

**Cause.** All expiry commands of a node waited in one queue, of which each such cell held 205 ms. That included the command that records the delay of a slow commit, which only the leader knew meanwhile.

**Fix.** A batch of up to 256 records waits only for others of that size. A delay to record ends the wait of a larger batch of its own cell. With the same scripts, the latest lock was 0.3 s late, and the TTL lasted 12.3 s.

**Cost.** A node can exceed its rate of expiries while both kinds of batch wait, or while a cell with such a backlog has slow commits.

**Tests.** `replica.TestSmallBatchWaitsForNoKeyGroup` and `replica.TestExpiryQueuesOfNodeMeetDocumentedLimits`. [Commit delays no longer need a command](../commit-timing.md).
