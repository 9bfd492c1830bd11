# The audit log drops records in ordinary use (open)

**Found by.** A review of the manual at a6f3282a.

**Symptom.** One grant for each of 40,000 services exceeds the 4 MiB of an administrator, and `audit` shows a gap.

**Cause.** The records are part of the root's state, which each replica keeps in memory and copies whole.

**Fix.** Not attempted. A larger share would only move the limit. The records need a store outside the root's state.

**Test.** `TestKnownBugAuditLogDropsGrantsOfLargeFleet`.
