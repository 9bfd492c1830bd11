# A feed skipped the writes just before a split

**Symptom.** In 5 or more of the first 40 random seeds with feeds, the checker reported `feed_complete` and `feed_replay`: a watch or a change feed
lacked some writes of a cell that had just split.

**Cause.** A replica answers a poll on its event loop if everything after the poll's position is in the active memory segment. It took the
revision of the last flush for the start of that segment. A split also seals the segment, without a flush, so the writes between the flush and
the split were in a sealed segment that the poll never read.

**Fix.** `hasInactiveVersionAfter` looks at the sealed segments and the files themselves.

**Test.** `history.TestChangesAcrossSplit`, and the deliberate fault `feed_skips_sealed_segments`.
