# Lookups that waited for a lagging range refused scans of healthy ranges

**Found by** independent testing at a6f3282a.

**Symptom.** With a region cut off and 2,500 calls of `FindCut` a second, a quarter of the scans of a healthy range failed as overloaded.

**Cause.** Waiting and answerable reads shared one limit, and each waiter called a root replica shortly before its deadline.

**Fix.** While the node's window is current and shows that a lookup needs a lagging range, the lookup counts against a limit of its own, and
fails at its deadline without a call.

**Cost.** Lookups that arrive in the 2 s before a range counts as lagging still use the common limit while they wait.

**Test.** `TestReadsOfLaggingRangeExcludeNoOthers`.
