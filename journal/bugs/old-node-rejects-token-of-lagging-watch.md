# A node of an earlier release rejected the resume token of a lagging watch

**Found by** independent testing of watches during a rolling upgrade, after 6f391d6.

**Symptom.** While a region was isolated, an upgraded node sent a watch without a start an update with revision 0. A node of 7437957 or 7bd288b rejected its token as damaged, which ended the watch.

**Cause.** The [fix for lagging ranges](watch-without-start-misses-lagging-range.md) added the start of the other ranges to the token, at any feature level.

**Fix.** Below `FeatureLevelCheckedState`, all ranges start at the lowest lagging position, which needs no extension of the token. Only omitting the extension was rejected: the resumed
watch would announce revisions with gaps.

**Cost.** During an upgrade, such a watch replays the outage for all its ranges.

**Test.** `TestWatchWithoutStartHasCommonStartDuringUpgrade`.
