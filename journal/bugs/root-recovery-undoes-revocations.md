# A recovery of the root undid revocations

- **Found by:** An audit of the documented limits at 7bd288b.
- **Symptom:** A revoked grant was valid again after `recover --root`, even on the nodes that had saved the revocation.
- **Cause:** The source applied its uncommitted entries first. If a later leader had replaced them, their versions could hide the newer directory of
  another survivor. Nodes that returned overwrote their directories with the recovered one.
- **Fix:** The source continues the newest committed directory, and takes only the revocations from its uncommitted changes of grants. A node that
  returns reports the revocations that the new epoch lacks. Each grant of a later epoch records its version, so such a report never removes a grant
  that was set after it.
- **Cost:** A grant that no survivor knew to be committed is lost. A revocation that was never committed can take effect; its client was told that the
  outcome is unknown.
- **Test:** `TestRecoveryKeepsRevocationsOfEverySurvivor`, `TestRecoveredRootReusesNoPrincipalIDAndRegainsRevocations`.
- **Limits:** A revocation that reached no survivor stays lost until a node that saved it returns. Its response named every survivor in
  `pending_nodes`.
