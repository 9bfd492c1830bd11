# `recover --allow-empty` emptied a cell whose keys were on running nodes

**Found by** independent testing of the [fix for narrower sources](source-drops-upper-half-of-unrecorded-split.md), which had widened it.

**Symptom.** A recovery lost a split, and its only voter split at a higher key and was lost too. `--replace-source --allow-empty` then started the lower cell without keys.

**Cause.** The child of the lost split stayed as the donor of the upper cell, so it was no kept checkpoint yet, and the lower cell had no source.

**Fix.** A cell does not start empty while such a running replica holds any of its keys. It stays `no_source`, and the next command recovers it.

**Test.** `TestAllowEmptyKeepsHalvesOfLostSplitBelowNewSplit`.
