# `safe-to-stop` did not wait during the upgrade from 0.3

**Found by.** Independent testing of upgrades at a6f3282a.

**Symptom.** Each check passed at once, while the node that was just upgraded still declined leaderships and clients.

**Cause.** A node of 0.3 answered the check, and ignores `IsReturning` in a report.

**Fix.** A returning node gives no report to a node of 0.3, which then does not count its voters. That also covers the command of 0.3, and a client with one
endpoint.

**Cost.** A balancer of 0.3 requests no moves from or to that node until it has taken back its work.

**Test.** `TestReturningNodeGivesNoReportToRelease03`.

**Later.** With [0.5 as the oldest peer](../minimum-release.md), this case cannot occur, and its code and test are gone.
