# `cut wait` confirmed a lost write

- **Found by:** Independent testing of recovery at 7bd288b.
- **Symptom:** `cut wait` named a cut of the new epoch for a write that the recovery had lost, and `pin create` accepted its revision.
- **Cause:** The root compared only positions, and a recovery raises the position above its interval.
- **Fix:** The leader of a recovered cell reports its intervals to the root, and children inherit them. A wait or a pin inside one fails as expired,
  and is retried until the report has arrived. A check on the receiving node was rejected, because its directory can be older than the cut.
- **Cost:** A new root change and directory field at the new feature level. Waits and pins on a recovered cell take up to 500 ms more after its first
  election, and fail while it has had no leader. A wait also fails for a write of the interval that was kept.
- **Test:** `TestLostWriteIsNeitherConfirmedNorPinned`.
- **Limits:** The check starts once a rolling upgrade from 7bd288b has ended. It then covers earlier recoveries too.
