# The upgrade steps omitted the confirmation for the last node of 0.4

**Found by.** Independent testing of [the fix for departed nodes](departed-node-keeps-revoked-grant.md).

**Symptom.** The last node of 0.4 was decommissioned while it was reachable. Revocations then exited 6 and asked for `node confirm-stopped`, although the manual
said that a reachable node needs none.

**Cause.** The manual was wrong. A node of 0.4 does not refuse its clients once it is drained, so it honours its grants if it is cut off after its last report. It exits
without acknowledging its retirement. The entry that retires it raises the feature level, and is therefore the first that can set `IsStopUnconfirmed`.

**Fix.** The upgrade steps and the manual name the confirmation. The behaviour is unchanged, because omitting the flag would let a revocation exit 0 while that node runs.

**Cost.** One command in an upgrade that removes its last old node.

**Test.** `TestRetirementThatCompletesUpgradeNeedsConfirmedStop` keeps the flag.
