# An etcd watch without a start expired when a partition outlasted the retention

**Found by.** Independent testing of watches at 9c7b535.

**Symptom.** A watch that included a cut-off cell, and that was created before the partition was as old as the retention, failed with `ErrCompacted` at that age. 7437957 keeps it, but could miss writes.

**Cause.** The header of such a watch is the position of the silent cell. The node ended the stream at each stall, and the client resumed all cells from that header.

**Fix.** While a stream has such a watch, the node resumes each of its stalled watches within the stream. It still ends the stream if it reaches no cell, or if the client requires a leader.

**Cost.** That client does not try another node meanwhile, which might reach the cell.

**What remains.** A client that reconnects for another reason sends only the expired header, which does not say when the watch was created. Any later start could
skip a write, so the watch fails (`TestKnownBugEtcdWatchWithoutStartResumesFromExpiredHeader`).

**Test.** `TestEtcdWatchesWithoutStartSurviveExpiryOfTheirHeader`.
