# A client of 0.3 misses writes between a scan and a watch

**A stated limit,** because such clients are no longer supported. They cannot be refused: those of 0.4 and 0.5 name no release either. Found by a review of the documented limits at a6f3282a.

**Symptom.** The client scans a cross-cell prefix at a cut, and watches from the position of that cut. The writes between the horizon and that position are in neither.

**Cause.** It knows only `Cut.ranges`, and the scan is at `snapshot_ranges`.

**Failed attempt (1dd40072).** A node remembered the last cut and the last scan of each connection, and refused a watch from a reported position above the horizon of that scan. It caught a real
program of 0.3, but not separate commands. Independent testing then found that it refused 3 to 17% of the correct watches that followed a get: in a quiet cell, the reported position is the current revision.
It was removed.

**Why no node can tell.** The clients of 0.3 and 0.4 send the same headers and fields for `GetCut`, `Scan` and `Watch`; their sources were compared for that. Each call is therefore also one of a correct program of 0.4:

| Answer to a client without a release | What it breaks in 0.4 |
| --- | --- |
| Refuse cuts, scans or watches of declared keys | Every reader of them, and the cache |
| Scan at the reported positions | Scans hold half of a transaction. |
| Put the horizon, or the lower of both, into `ranges` | `cut show` and `Cut.Ranges` are wrong for readers with `as_reported`. |
| Start the watch at the horizon | It delivers writes that are not above `from_revision`. |

**Test.** The script of this name in `tests/knownbugs/testdata`.
