# A forward step of the clocks shortened TTLs by the lead of the revision

**Found by.** Independent testing of clocks at 7437957.

**Symptom.** All clocks stepped 6 s forward while writes had an `after_revision` in the future. A TTL of 16 s ended after 15.6 s.

**Cause.** A cell measures an outage from its revision, which was up to 1 s ahead of its last entry. That lead counted as elapsed time.

**Fix.** An entry that follows the previous one by more than 2 s starts with steps that exclude the whole distance and the lead.

**Cost.** After a real outage, the lead lengthens TTLs by up to 1 s.

**Test.** `TestClockStepWithRevisionLeadShortensNoTTL`.
