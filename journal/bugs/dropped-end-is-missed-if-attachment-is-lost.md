# A dropped end was missed if the attachment was lost too (partly open)

**Found by.** Independent testing of recoveries at 6e6244a2.

**Symptom.** While the mirror of the leases was cut off, a lease got its first key in a healthy cell and was revoked, and 34,000 other leases ended. After a recovery from that mirror, its renewals were confirmed for good, and its key stayed deleted.

**Cause.** The [search for dropped ends](recovered-lease-outlives-its-keys.md) skipped each lease without a stored range in that cell, but the recovery had lost that range.

**Fix.** If such leases exist, the recovered leader reads the changes of that cell since the start of the lost interval. Each lease that has a put there is then checked like one with a stored range. The recovery counts as announced only after that.

**Open.**

- Until the end is repeated, named or dropped, renewals of such a lease are confirmed: nothing in the recovered cell names the cell of its key. They could only wait for all cells, so that one unreachable cell would cost the holders of all recovered leases their locks.
- The search ends at changes that are no longer retained, or that a recovery of that cell has lost. A summary of bounded size cannot name the dropped leases. Ending every lease without a key in that cell would delete the keys that live leases have in other cells, after confirmed renewals.

Neither alternative was built.

**Cost.** Only after an eviction in the lost interval: one read of the changes of that cell, which delays no renewal. A live lease that has put a key there in the lost interval can end under the same conditions as one with a stored range, but after a confirmed renewal.

**Test.** `simulation.TestRecoveredLeaseEndsAfterLossOfItsAttachmentAndDroppedEnd`, `leases.TestAttachmentSearchResumesWithinDividedRevision`,
`simulation.TestKnownBugRenewalPrecedesRepeatedEndAfterLossOfAttachment`, `leases.TestKnownBugAttachmentSearchSkipsExpiredChanges`.
