# A client of 0.3 misses writes between a scan and a watch of a cross-cell prefix (open)

Found by independent testing of open leads at a6f3282a. The node reads a cut at its horizon, which it sends only in `snapshot_ranges`. A client of 0.3 starts its watch at the position in `ranges`.

| Considered | Result |
| --- | --- |
| Refuse clients that do not declare the horizon | The clients of 0.3 and 0.4 send equal headers and equal requests for these calls, so this refuses the correct programs of 0.4 too. |
| Send the horizon in `ranges` to such clients | A program of 0.4 that reads `as_reported` would then miss writes in the same way. |
| Serve them the reported view | A program of 0.4 would see halves of transactions. |

Each repairs programs of 0.3 by breaking those of 0.4, so none was built. A declaration helps only once 0.4 is no longer supported.

**Test.** The script of this name in `tests/knownbugs`.
