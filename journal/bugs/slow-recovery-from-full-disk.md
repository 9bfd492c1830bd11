# Deletes freed a full disk only after minutes or hours

**Symptom.** In `TestDiskBudget`, puts were still refused 30 s after all large rows had been deleted and had left the retention
window. The test's timeout was at first raised to 64 s, which hid the problem.

**Cause.** A cell drops deleted rows by rewriting its base, and limits that I/O: it waits a minute, or as long as the rewrite takes
at 64 kB/s. A node that refuses puts writes almost nothing, so nothing else triggers the rewrite. By that rule a cell of 100 MB
stays refused for up to 26 minutes, and one of 1 GB for over 4 hours.

**Fix.** While the node refuses writes for lack of space, the wait is 20 times shorter (`lowSpaceAgeFactor` in
`internal/storage/history/policy.go`). It is not zero, because each flush would then rewrite the whole cell.

**Test.** `TestDiskBudget` in `internal/tools/simulation`, with its timeout of 30 s again.
