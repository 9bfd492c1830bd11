# A Go watch never left an isolated region

**Symptom.** A client had the three endpoints of an isolated region, followed by three healthy ones. Its watch of a key in the healthy
region ended with `ErrRefused` after 10 s.

**Cause.** Each attempt waited 4 s for progress, so the default timeout ended at the third endpoint.

**Fix.** After the first stall, the untried endpoints share the remaining time, with at least 1.5 s each. A node that reaches the cell
makes progress at once by then, because an idle cell advances every second. The same watch now has the write after 7.1 s. Trying every
endpoint for 4 s was not built: with 18 endpoints, the watch of a cell that is really down would exceed its timeout by a minute.

**Test.** `TestWatchPassesThreeIsolatedEndpoints` in `tests`.

## A stall that the node reported did not count

**Found by** that test, once, on a very busy machine: the watch failed 10.5 s after the partition.

**Cause.** Time in the caller's code delays the client's stall timeout. After about 1 s there, the node's timeout of 5 s ends the first attempt instead, which did not count as a stall.
The second isolated node then got 4 s too, and the third used the rest. A sleep of 1.5 s in the test shows those attempts, with 0.9 s to spare; the failure needs about 1 s.
That the failed run had this delay is inferred from its times.

**Fix.** An attempt that ends as unavailable while ranges lag counts as a stall. The error names the attempts and the last endpoint. **Cost.** None.

**Test.** `TestStallThatNodeReportsShortensNextAttempt` in `client`.
