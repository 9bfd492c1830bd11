# A quota forgot the cells of an unreachable region

**Found by.** Independent testing of access control at a6f3282a.

This is the same bug as [quota-forgets-cells-of-cut-off-region](quota-forgets-cells-of-cut-off-region.md), which has the cause, the fix and the test.
