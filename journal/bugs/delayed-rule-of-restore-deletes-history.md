# A delayed request of a finished restore shortened a raised retention

**Found by.** Independent testing of restores with paused nodes at a6f3282a.

**Symptom.** A node paused with a `SetRule` of the restore. After the restore and a `rule set --retention 720h` had exited 0, it resumed, and set 5 s again.

**Cause.** The restore repeated a change after an unknown outcome, and each attempt was a separate change for the root.

**Fix.** `SetRule`, `UpdateAccess` and `CreatePinSchedule` take a `ChangeId`. Each node derives the same root request ID from it, so the root returns its stored result to a delayed attempt. The ID also holds the number of changes before the first attempt, with which the root rejects an attempt whose result it may have dropped. No entry is applied differently.

**Rejected.** A deadline: only the apply of the root could enforce it, and the restore would have to wait for it.

**Cost.** One read of the root for each change of a restore, and a new field in three requests. A node of 0.4 ignores that field, so the guarantee starts once all endpoints are upgraded.

**Tests.** `TestDelayedAttemptWithChangeIDUndoesNoLaterChange`, `TestAttemptsOfRestoredRuleShareChangeID`.
