# After a recovery on one node, `scan`, `backup` and `verify` were refused

**Found by.** Independent testing of earlier regressions at a6f3282a.

**Symptom.** All three exited 5 with a stale cut for as long as the cells had one voter.

**Cause.** A sole voter refused every proposal, also the entries that only advance its position.

**Fix.** It proposes entries that hold nothing but advances. Only a gap in the log used to mark the outage, so each of them carries a step that excludes its
interval from all TTLs, and so does the first entry with a second voter.

**Cost.** None measured.

**Test.** `TestSoleVoterServesCurrentSnapshotsAndPausesTTLs`.
