# The next pin of a schedule could be deleted

**Found by.** Independent testing of feeds and retention at 7bd288b.

**Symptom.** The schedule then skipped that period.

**Cause.** `deletePin` ignored schedules.

**Fix.** It fails as `CONDITION_FAILED`, from `FeatureLevelStrictApply`.

**Cost and limits.** A pin that was deleted before that level does not return; create its schedule again.

**Tests.** `TestNextPinOfScheduleCannotBeDeleted`.
