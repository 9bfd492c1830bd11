# A region whose clocks had drifted refused reads at the latest cut for good

**Found by** independent testing of clocks at 7bd288b.

**Symptom.** The clocks of one region gained 3 s and were corrected. Its revisions kept that lead, so `scan`, `backup` and `verify` called every cut
stale.

**Cause.** Between regions, cluster time moved only forward.

**Fix.** A region runs 10% slower while it is over 400 ms ahead of most of its wall clocks and of most regions. Its time never decreases.

**Cost.** The return takes ten times the lead, and TTLs there last a ninth longer meanwhile (`TestKnownBugRegionThatStartedAheadReturnsSlowly`).

**Tests.** `TestRegionThatIsAheadSlowsDownOnceItsClocksAreCorrect`.

**Why the return stays slow.** Revisions with the lead are acknowledged, and a position promises that none below it follows (I3, I4). So the region cannot step back, and even a stopped time would need
the whole lead. Deadlines and TTLs run on that time too: at half the rate it would return in twice the lead, and each lock of a dead holder would last twice as long. Refusing a time that
is ahead at the start is no fix either, because a region that starts alone sees the same after a real downtime, and must serve (I8).
