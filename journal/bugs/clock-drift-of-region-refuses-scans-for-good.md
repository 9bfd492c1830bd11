# A region whose clocks had drifted refused reads at the latest cut for good

**Found by** independent testing of clocks at 7bd288b.

**Symptom.** The clocks of one region gained 3 s and were corrected. Its revisions kept that lead, so `scan`, `backup` and `verify` called every cut
stale.

**Cause.** Between regions, cluster time moved only forward.

**Fix.** A region runs 10% slower while it is over 400 ms ahead of most of its wall clocks and of most regions. Its time never decreases.

**Cost.** The return takes ten times the lead, and TTLs there last a ninth longer meanwhile (`TestKnownBugRegionThatStartedAheadReturnsSlowly`).

**Tests.** `TestRegionThatIsAheadSlowsDownOnceItsClocksAreCorrect`.
