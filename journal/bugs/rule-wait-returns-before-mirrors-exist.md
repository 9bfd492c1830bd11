# `rule set --wait` returned before any mirror existed

**Found by:** independent testing of placement at 7bd288b.

**Symptom:** With several endpoints, 9 of 18 calls exited 0 after 0.3 s, before a copy had begun.

**Cause:** The command accepted the status of a node that did not know the rule yet. `node decommission` could likewise take a node that had
just joined for removed.

**Fix:** Both changes return their directory version. The client sends it with each status request, and a node that lacks it refuses. The
wait also needs each leader to report the same rule, and each mirror to answer.

**Cost:** Three new API fields. `--wait` may take a second longer, and fails while a cell of the prefix has no leader or a silent mirror. A
node of 7bd288b ignores the version.

**Test:** `TestStatusIncludesOwnPlacementChange`, `TestUnconfirmedCellIsNotPlaced`.
