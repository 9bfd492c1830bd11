# A fenced write had a revision above the next holder's

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** After a split that the releasing node did not know, a fenced write was 530 ms above the revocation and the next acquisition.

**Cause.** A release kept only the revision of the last cell of each part.

**Fix.** It keeps the highest revision of every result.

**Cost.** None.

**Test.** `TestRevocationCoversEveryCellOfUnknownSplit`.
