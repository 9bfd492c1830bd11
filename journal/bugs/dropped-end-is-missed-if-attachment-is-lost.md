# A lease takes renewals if both its end and its first key in a cell are lost

**Found by** independent testing of recoveries at 6e6244a2 and 8af96d97.

**Symptom.** While the mirror of the leases was cut off, a lease got its first key in a healthy cell and was revoked. After a recovery from that mirror, its renewals were confirmed, and its key stayed deleted.
With all cells available it ended within 10 s. While an unrelated cell was down, it was still renewed after 90 s.

**Cause.** Nothing in the recovered cell names the cell of that key, so its renewals waited for no report. The announcement to all cells, which finds the end, started only once all of them were reachable.

**Fix.** The recovered leader announces the recovery to each cell independently, and also reads the ends of a cell that refuses the announcement, as a sole voter does. The first renewal of an earlier lease is confirmed only once
each cell has reported its ends or has failed to answer. The [search for dropped ends](recovered-lease-outlives-its-keys.md) ignores the ranges of a lease.

**Cost.** After a recovery, that renewal takes three round trips to the furthest cell, or 4 s if a cell is unavailable. A lease with a confirmed renewal does not wait again after a failover.

**Still open.** Renewals are confirmed while the cell of the key is unavailable. The lease ends once that cell returns, unless it has dropped the end.

| Option | Result |
| --- | --- |
| Confirm no renewal until all cells have reported | Not built. One unreachable cell would cost the holders of all recovered leases their keys. |
| Mark a lease with a confirmed renewal when that cell returns | Not built. Its holder may have replaced its keys since, so the search would select live leases. |

**Test.** `TestLostEndIsRepeatedAfterLossOfAttachment`, and `TestKnownBugRenewalPrecedesRepeatedEndAfterLossOfAttachment` for the open part.

**Since 0.6.** A recovered cell now renews no earlier lease, which replaces this mechanism and its tests. See [Lineages](../lineages.md).
