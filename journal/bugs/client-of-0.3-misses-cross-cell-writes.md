# A client of 0.3 misses writes between a scan and a watch

**Partly fixed.** Found by a review of the documented limits at a6f3282a.

**Symptom.** The client scans a cross-cell prefix at a cut, and watches from the position of that cut. The writes between the horizon and that position are in neither.

**Cause.** It knows only `Cut.ranges`, and the scan is at `snapshot_ranges`.

**Fix.** A node remembers the last cut and the last scan of each connection. If they show that a watch starts at a reported position above the horizon at which those keys were scanned,
it refuses that watch. That is an error in a program of any release. A connection that has scanned `as_reported` is exempt.

**What remains.** The three calls can use different connections, as separate commands do, or the program can fetch another cut or scan other keys between them.
The clients of 0.3 and 0.4 send the same headers and fields for `GetCut`, `Scan` and `Watch`; their sources were compared for that. Each remaining call is therefore also one of a correct program of 0.4:

| Answer to a client without a release | What it breaks in 0.4 |
| --- | --- |
| Refuse cuts, scans or watches of declared keys | Every reader of them, and the cache |
| Scan at the reported positions | Scans hold half of a transaction. |
| Put the horizon, or the lower of both, into `ranges` | `cut show` and `Cut.Ranges` are wrong for readers with `as_reported`. |
| Start the watch at the horizon | It delivers writes that are not above `from_revision`. |

**Cost.** Up to 64 ranges of memory for each connection. A program that makes those two calls, and then watches from a revision of another source that equals that position, is refused too.

**Tests.** `tests.TestWatchThatLeavesGapAfterCrossCellScanIsRefused`. The script of this name in `tests/knownbugs/testdata` shows the remainder.
