# A node with an outdated directory never rejoined

**Symptom.** In a four-minute run of random faults on real processes, one byte of a node's `directory` file was inverted. The node
restarted and stayed unreachable. It kept dialing node IDs that had been replaced, and the handshakes were rejected.

**Cause.** The node fell back to the directory with which it had joined. Every root replica in that directory had since been
replaced, so it could ask nobody for a newer one. It could not answer the new nodes either, because it had no address for them.
A node that is down while those replicas are replaced would meet the same state. The random simulation missed it, because a run
rarely replaces more than two disks.

**Fix.** Pongs carry the directory version. A node pushes its directory to a peer that it depends on and that has been silent or
outdated for 3 s (`internal/network/peer/directory.go`).

That fix was incomplete, as a 60-minute run showed in its 26th minute. If the peers have restarted too, the node drops their messages
until they have answered a witness challenge, which it cannot send without their addresses. A pushed directory is therefore accepted
before the witness check. It is committed state with a version, so that of a rolled-back node is only older.

**Test.** `TestNodeWithOutdatedDirectoryRecovers` in `internal/tools/simulation` replaces all root replicas, and optionally the whole
rest of the region or of the cluster, before the fallback, with and without a restart of all other nodes. Each of the two fixes has variants that fail
without it.
