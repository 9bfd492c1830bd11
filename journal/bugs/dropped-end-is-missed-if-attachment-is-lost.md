# A lease takes renewals if both its end and its first key in a cell are lost (open)

**Found by** independent testing of recoveries at 6e6244a2 and 8af96d97.

**Symptom.** While the mirror of the leases was cut off, a lease got its first key in a healthy cell and was revoked. After a recovery from that mirror, its renewals were confirmed, and its key stayed deleted.
With all cells available it ended within 10 s. While an unrelated cell was down, it was still renewed after 90 s.

**Cause.** Nothing in the recovered cell names the cell of that key, so its renewals wait for no report. The announcement to all cells, which finds the end, starts only once all of them are reachable.

| Option | Result |
| --- | --- |
| Confirm no renewal until all cells have reported | Not built. One unreachable cell would cost the holders of all recovered leases their locks. |
| Announce the recovery to each reachable cell | Not built. It would bound the delay by the availability of the key's own cell. |
| Read the changes of the key's cell, if it has dropped that end (e5fea424) | Removed with the [search for dropped ends](recovered-lease-outlives-its-keys.md). |

**Test.** `TestKnownBugRenewalPrecedesRepeatedEndAfterLossOfAttachment`.
