# A partitioned feed failed as soon as it waited for a rate limit

**Found by** independent testing of feeds at ae64f4ee. Release 0.4 has it too.

**Symptom.** `changes --partition` and the SQLite loader exited 5 with "the node runs a release without partitions of feeds".

**Cause.** The heartbeat of a waiting feed omitted `partition`, by which the client recognizes a node that honours it.

**Fix.** The heartbeat repeats it. This also serves clients of 0.4.

**Cost.** None.

**Test.** `tests.TestPartitionedFeedWaitsForRateLimit`.
