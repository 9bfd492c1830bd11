# Resumed etcd watches failed with `ErrNoLeader` on a healthy cell

**Found by.** Independent testing of the etcd API at 7bd288b.

**Symptom.** After a node had stopped, all 20,000 watches of a client ended.

**Cause.** The wait for a read slot and for the throttle counted as silence of the cell.

**Fix.** A cursor that is catching up stalls its watch only after its own reads have failed for 5 s. A refusal by the throttle is no
failure.

**Cost.** A watch that is queued behind many others notices an unreachable cell later. Each still reads its own pages, so catching up is no
faster.

**Test.** `TestOnlyFailedReadsStallCatchUp`.
