# promisecheck stopped checking revocations after some disk faults

**Found by.** Independent testing of [the confirmation of replaced nodes](replacement-under-same-dns-name-keeps-revoked-grant.md).

**Symptom.** After a disk was reverted in place or corrupted, its node joined as a new one. No later revocation was confirmed or checked, and the run passed.

**Cause.** The checker ran `node confirm-stopped` only for the nodes whose directory it had removed.

**Fix.** It confirms that for every name, except while that node is being decommissioned. A run with `-tls` fails unless a revocation is confirmed after its faults.

**Cost.** One more grant and revocation at the end of such a run.

**Test.** `promisecheck -tls -nodes 3 -faults old-disk-in-place` fails the new requirement without the confirmations, and passes with them.
