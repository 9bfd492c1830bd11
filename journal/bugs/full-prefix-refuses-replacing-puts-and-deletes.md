# A full prefix refused replacing puts and deletes

**Found by.** Independent testing of placement at a6f3282a.

This is the same bug as [full-prefix-refuses-deletes-for-retry-results](full-prefix-refuses-deletes-for-retry-results.md), which has the cause, the fix and the test.
