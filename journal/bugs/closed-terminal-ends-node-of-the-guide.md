# A node ended with its terminal

Found by independent testing of the user guides at a6f3282a. A node that was started in the background was gone 3 s after its terminal closed.

**Cause.** The shell passes SIGHUP to its jobs, and its default action ends a process.

**Fix.** `cutline server` ignores it.

**Cost.** None.

**Test.** `TestNodeServesAndExitsWithUnreadLog`.
