# Idle caches of many cells used up the rate limit of their principal (partly open)

**Found by** independent testing of clients at 0.5 before its release.

**Symptom.** Four caches of 100 cells, with a bound of 3 s and a limit of 200: puts of the same principal took up to 520 ms, and the caches aged to 4.2 s and refused reads.

**Cause.** A cache sends one `DESCRIBE_CELL` to each of its cells, 16 times in its bound. Each cost a unit of the same bucket as all other calls.

**Fix.** Those probes have a separate bucket of the same rate, as the checks of a lock do. In the same run, puts then took at most 15 ms. A principal that saturates its limit no longer starves its caches either.

**Cost.** A principal can send its limit in probes, besides its limit in other calls.

**Still open.** The caches of that run still age to 3.8 s: 400 probes take 2 s at that limit, and the age spans two rounds. A probe is a quorum read, so a lower price would let a tenant
exceed its limit. A complete fix needs one call for the whole range, whose probes the node shares between caches.

**Tests.** `access.TestCacheProbesAndOtherOperationsHaveSeparateBuckets`, `TestKnownBugRateLimitAgesIdleCacheOfManyCells`.
