# An etcd watch of a remote key blocked local watches in an isolated region without a root replica

**Found by** independent testing of the etcd API at e9bd1ab.

**Symptom.** A region was isolated, and its only root replica was killed. After one `Watch` of a remote key without a start, each local `Watch` and contended `Mutex.Lock` of that client
blocked until the partition ended. At 7437957 they took 1 s.

**Cause.** The [earlier fix of this symptom](etcd-watch-of-unreachable-region-blocks-local-watches.md) needs a cut. Without one the feed failed, and the stream ended before `created`. clientv3 then repeated
that request ahead of all others.

**Fix.** A node that is disconnected from a cell of the watch, but not from all cells, cancels only that watch. A node that reaches no cell still ends the stream, and so does any node for a client that requires a leader.

**Cost.** The application must create the canceled watch again.

**Test.** `TestEtcdWatchWithoutCutIsRefusedAndBlocksNoOther`.
