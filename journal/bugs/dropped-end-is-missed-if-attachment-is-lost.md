# A lease takes renewals if both its end and its first key in a cell are lost (partly fixed)

**Found by** independent testing of recoveries at 6e6244a2 and 8af96d97.

**Symptom.** While the mirror of the leases was cut off, a lease got its first key in a healthy cell and was revoked. After a recovery from that mirror, its renewals were confirmed, and its key stayed deleted.
With all cells available it ended within 10 s. While an unrelated cell was down, it was still renewed after 90 s.

**Cause.** Nothing in the recovered cell names the cell of that key, so its renewals waited for no report. The announcement to all cells, which finds the end, started only once all of them were reachable.

**Fix.** The recovered leader announces the recovery to each cell independently, and also reads the ends of a cell that refuses the announcement, as a sole voter does. The first renewal of an earlier lease is confirmed only once
each cell has reported its ends or has failed to answer.

**Cost.** After a recovery, that renewal takes three round trips to the furthest cell, or 4 s if a cell is unavailable. A lease with a confirmed renewal does not wait again after a failover.

**Still open.** The put of that key is itself a lost write of the cell of the lease, so no survivor may be able to name the lease.

| Case | Option | Result |
| --- | --- | --- |
| The cell of the key is unavailable. The lease ends once it returns. | Confirm no renewal until all cells have reported | Not built. One unreachable cell would cost the holders of all recovered leases their keys. |
| That cell has [dropped the end](recovered-lease-outlives-its-keys.md) | Mark every earlier lease without a key there | Not built. That includes nearly all leases whose keys are in other cells. |
| | Read the changes of that cell (e5fea424) | Removed with the first search for dropped ends. It also fails beyond the retention window. |

**Test.** `TestLostEndIsRepeatedAfterLossOfAttachment`, and `TestKnownBugRenewalPrecedesRepeatedEndAfterLossOfAttachment` for the open part.
