# An own write hid a lost minimum revision

Found by independent testing of the [fix for lost minimums](min-revision-confirms-lost-write.md). After any later put, a Go client read without the write of its `MinRevision`.

**Cause.** It sent only the higher of that minimum and its own revision.

**Fix.** It also sends the caller's minimum in `after_revision`, which is what the cell checks.

**Cost.** A few bytes in such a read.

**Test.** `TestOwnWriteHidesNoLostMinRevision`.
