# Snapshot reads blocked the root's answers, and kept a revoked grant working

**Found by.** Independent testing under CPU saturation, after 7bd288b.

**Symptom.** While a reader ran 600 digests, `rule list`, `pin list` and `rule set` timed out, and a revoked grant still worked after 30 s.

**Cause.** The root encoded its directory and its lists, and read its cut log, on the workers that also read the queued pages of the cells.
The pending root calls of clients could also reach the limit that the directory fetch of a node shared.

**Fix.** The root has read workers of its own, and further ones at normal priority for the directory. A directory fetch has a reserve above the
limit of pending calls. Pages still wait behind other pages.

**Cost.** Three more workers on a small node.

**Tests.** `simulation.TestQueuedReadsOfCellsDoNotBlockRoot`, `root.TestReadsDoNotBlockDirectoryUpdates`.
