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
- **Second fix:** A revocation that had reached no survivor was still acknowledged, and then undone. It now fails as `OUTCOME_UNKNOWN` unless the nodes
  of all root replicas have saved it. A repetition must not succeed earlier, so a deletion of an absent grant waits for them too, and a grant records that it
  was lowered. Suspending all grants at a recovery was rejected: the survivors cannot tell whether they have missed anything, so every recovery would
  lock out every client. The cost is that revocations exit 6 while any root replica is down, although they take effect
  (`TestRevocationIsAcknowledgedOnlyOnceNoRecoveryUndoesIt`).
- **Limits:** A retired node is not asked, even if it still has a root replica. Lowered grants are covered once all nodes are upgraded.
