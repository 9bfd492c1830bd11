# An etcd watch ended with `ErrCompacted` although nothing was compacted

**Found by.** The audit of documented limits at 7bd288b.

**Symptom.** One delete of 30 MiB ended 2 of 12 watches with `prev_kv` on one stream.

**Cause.** That error was the answer to 256 MiB of incomplete revisions in a stream.

**Fix.** A watch that exceeds the shared buffer is suspended, and reads the revision again once another has completed its own. One that
exceeds it alone suspends the others and sends fragments. If it has not asked for fragments, the stream ends as `RESOURCE_EXHAUSTED`, which
is the code of gRPC for an oversized message.

**Cost.** Suspended watches are late. The last case ends all watches of its stream, because `clientv3` closes a single canceled watch
without an error.

**Test.** `TestEtcdAPIWatchesShareBufferLimit`, `TestEtcdAPIWatchFailsAtRevisionAboveBufferLimit`.
