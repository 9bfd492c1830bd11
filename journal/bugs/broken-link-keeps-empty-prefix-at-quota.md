# One broken link kept an emptied prefix at its quota

**Found by.** Independent testing with recorded histories at a6f3282a.

**Symptom.** For a minute after all keys were deleted, puts failed as `NO_SPACE`, and `rule list` showed the old usage.

**Cause.** The highest total of any accountant counted. The one behind the broken link kept the last size of the leader that it no longer heard.

**Fix.** A total with a size older than 2 s is marked as stale, and counts only if no accountant has a current one.

**Cost.** None.

**Test.** `TestQuotaIgnoresAccountantBehindBrokenLink`.
