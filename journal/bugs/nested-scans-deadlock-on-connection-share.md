# Nested scans deadlocked on the share of their connection

**Found by.** Independent testing of the bounds on responses at 9c7b535.

**Symptom.** 64 goroutines of one client each ran a scan inside a scan. They failed after 10 s, or hung if the client also followed a feed. 7437957 completes them.

**Cause.** The unread outer scans held the share, and waited for the refused inner ones. The progress of the feed extended their timeout, although it frees nothing.

**Fix.** A refused scan cancels the scans of its client that have not been read for 1 s; they resume at their next key. Only scans extend its timeout.

**Cost.** The node reads the pages of a cancelled stream again. Earlier Go clients and other clients still fail there.

**Test.** `TestNestedScanReclaimsShareOfOuterScan`.
