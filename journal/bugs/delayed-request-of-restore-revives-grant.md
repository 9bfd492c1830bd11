# A delayed request of a finished restore set a revoked grant again

**Found by.** Independent testing of restores with paused nodes at a6f3282a.

**Symptom.** A node paused with an `UpdateAccess` of the restore, and applied it after `grant delete` had exited 0.

**Cause.** The restore repeated a change after an unknown outcome, and each attempt was a separate change for the root.

**Fix.** `SetRule`, `UpdateAccess` and `CreatePinSchedule` take a `ChangeId`. Each node derives the same root request ID from it, so the root returns its stored result to a delayed attempt. The ID also holds the number of changes before the first attempt, with which the root rejects an attempt whose result it may have dropped. No entry is applied differently.

**Cost.** One read of the root for each change of a restore, and a new field in three requests. A node of 0.4 ignores that field, so the guarantee starts once all endpoints are upgraded.

**Tests.** `TestDelayedAttemptWithChangeIDUndoesNoLaterChange`, `TestAttemptsOfRestoredRuleShareChangeID`.
