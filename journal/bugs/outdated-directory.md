# A node with an outdated directory never rejoined

**Symptom.** In a four-minute run of random faults on real processes, one byte of a node's `directory` file was inverted. The node
restarted and stayed unreachable. It kept dialing node IDs that had been replaced, and the handshakes were rejected.

**Cause.** The node fell back to the directory with which it had joined. Every root replica in that directory had since been
replaced, so it could ask nobody for a newer one. It could not answer the new nodes either, because it had no address for them.
A node that is down while those replicas are replaced would meet the same state. The random simulation missed it, because a run
rarely replaces more than two disks.

**Fix.** Pongs carry the directory version. A node pushes its directory to a peer that it depends on and that has been silent or
outdated for 3 s (`internal/peer/directory.go`).

**Test.** `TestNodeWithOutdatedDirectoryRecovers` in `internal/simulation` replaces all root replicas, and optionally the whole
rest of the region, before the fallback. It failed in both variants before the fix.
