# A Go watch never left an isolated region

**Symptom.** A client had the three endpoints of an isolated region, followed by three healthy ones. Its watch of a key in the healthy
region ended with `ErrRefused` after 10 s.

**Cause.** Each attempt waited 4 s for progress, so the default timeout ended at the third endpoint.

**Fix.** After the first stall, the untried endpoints share the remaining time, with at least 1.5 s each. A node that reaches the cell
makes progress at once by then, because an idle cell advances every second. The same watch now has the write after 7.1 s. Trying every
endpoint for 4 s was not built: with 18 endpoints, the watch of a cell that is really down would exceed its timeout by a minute.

**Test.** `TestWatchPassesThreeIsolatedEndpoints` in `tests`.
