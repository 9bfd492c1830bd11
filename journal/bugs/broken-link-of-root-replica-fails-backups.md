# One broken link of a root replica made backups incomplete

**Found by.** Independent testing of backups and restores at 7b5ef8f6.

**Symptom.** Backups through the nodes near a root replica without a link to the leader exited 1, without pin schedules.

**Cause.** That replica held `GetSettings` for a leader until the timeout, so no other replica was asked.

**Fix.** A replica that reaches no leader sends its provisional answer at once, and the caller asks the next one.

**Cost.** During an election, `GetSettings` returns unconfirmed settings instead of waiting. A backup repeats the call.

**Tests.** `TestSettingsAreConfirmedAroundBrokenLinkToRootLeader`.
