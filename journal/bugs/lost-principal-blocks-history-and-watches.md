# A lost principal blocked history and watches

- **Found by:** Independent testing of recovery at 7bd288b.
- **Symptom:** `history` and `watch` exited 5 for good at a write whose principal a recovery of the root had lost.
- **Cause:** Every unknown ID counted as a sign that the node's directory was behind.
- **Fix:** No later directory can add an ID of an earlier epoch, so its writer is `(lost)`. A returning node that knows the name reports it, and the
  root records it.
- **Cost:** A feed can deliver `(lost)` for a write that later has its name again.
- **Test:** `TestRecoveredRootReusesNoPrincipalIDAndRegainsRevocations`.
