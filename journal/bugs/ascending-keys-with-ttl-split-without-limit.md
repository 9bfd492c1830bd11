# Ascending keys with a TTL split their cell without limit

**Found by:** independent testing of splits and balancing at 7bd288b.

**Symptom:** 6,000 puts/s of ascending keys with a TTL of 10 s caused a split every 11 to 19 s. Each parent was empty one TTL later, and
cells never merge.

**Cause:** Half of the sampled writes were deletions, one TTL behind the puts. A key between the two divided the load for longer than its
confirmation takes.

**Fix:** A key is not confirmed if only one side gets new keys, and the samples of the other side do not interleave with those of the
previous window. Ignoring expiries was rejected, because the consumer of a queue has the same effect.

**Cost:** A sequence beside an unrelated sequential update of existing keys does not split by load either.

**Test:** `TestLoadSplitterKeepsSequenceWithItsDeletions`.
