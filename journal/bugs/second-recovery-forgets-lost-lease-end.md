# A second recovery forgot the lease ends that the first had lost

**Found by** independent testing of leases after recoveries at 99a72e90. Release 0.4 repeats no lost end at all.

**Symptom.** A lease was revoked while its mirror was cut off. Its cell was then recovered twice while the cell of its key was down. That cell returned 80 s later. Renewals of the lease were confirmed, and its key stayed deleted.

**Cause.** The barrier of the second recovery timed out, and moved `SettledThrough` to the end of the second lost interval. The [search for lost ends](recovered-lease-outlives-its-keys.md) started at that interval, although the first had never been announced to all cells.

**Fix.** The search skips intervals only if `SettledThrough` records an announcement that has reached every cell. After a timeout, it starts at the first interval. That changes no format and no apply.
The search for dropped ends uses the same bound. The two rounds of the barrier needed no change: their version and revision only grow, so those of a later recovery include the earlier ones.

**Cost.** After a timeout, the search also covers intervals that were announced before, and so repeats up to 32,768 ends of each cell without effect. A lease without a confirmed renewal since such an interval is checked against the ends that were dropped since its start.
A second revision in the state of the cell would avoid that, but needs a new format.

**Test.** `TestLostEndIsRepeatedAfterSecondRecovery`.
