# A move to another region never finished

**Found by** the random simulation, in 6 of the first 40 seeds with moves between regions.

**Symptom.** The learners installed a copied checkpoint every 2.5 s, and were never promoted. The cell kept serving from its old region.

**Cause.** A copy requested one chunk of one file per round trip. Between regions, a checkpoint of many small files took longer than the leader kept its
log, so each copy was outdated when it arrived.

**Fix.** `multiraft.fetch` requests up to 64 chunks at once. The same seeds pass, with their limits unchanged.
