# Cuts expired while the root had no majority

**Found by.** Independent testing of feeds and retention at 7bd288b.

**Symptom.** After an outage longer than the window, a consumer with every published cut failed as expired.

**Cause.** A new leader that had kept running counted the outage as measured time.

**Fix.** More than 3 s without an entry before a term, or without a tick within one, becomes a time gap.

**Cost and limits.** History stays longer by each such outage. Shorter ones count as age.

**Tests.** `TestNothingAgesWithoutRootLeader`.
