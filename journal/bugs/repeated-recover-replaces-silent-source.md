# A repeated `recover` replaced a source that was down

- **Found by:** An audit of the documented limits at 7bd288b.
- **Symptom:** Repeating `recover --accept-data-loss` while the source restarted continued a fenced replica, and dropped every write since the first
  recovery.
- **Cause:** A silent source counted as lost, and the flag of the first loss also accepted the second.
- **Fix:** A plan that drops a whole epoch of silent nodes names them, and is refused without `--replace-source`. That covers the root, and cells that
  would start empty.
- **Cost:** A second disaster can need one more flag.
- **Test:** `TestLostSourceIsReplacedByFencedReplica`, `TestPlanNamesSilentSourceOfRoot`.
