# An etcd watch lost the rest of a large revision

**Symptom.** After a disconnection during a delete of 10,000 keys, `clientv3` had about 4,000 events and no error.

**Cause.** The feed divides a revision above about 2 MiB between updates, and its resume token records the key. The etcd API sent each
update as a complete response, and `clientv3` resumes after the revision of its last event.

**Fix.** The stream buffers the events above the revision of an update until a later update completes it.

Sending the parts at once as fragments would need no buffer, but `clientv3` discards the responses of other watches that arrive between two
fragments, and other clients merge fragments only if they asked for them.

With `prev_kv`, one revision can have 10 GB of events. A watch that takes its stream above 256 MiB ends with `ErrCompacted`, and a
`compact_revision` just after that revision. `clientv3` reports no other cancellation as an error, and clients react to this one by
reading the current rows. Above 512 MiB on a node, a stream ends as `UNAVAILABLE` and is resumed.

**Test.** `TestEtcdAPIWatchDeliversLargeRevisionAtomically`, whose first response had 4,009 of 10,000 events before the fix, and
`TestEtcdAPIWatchFailsAtRevisionAboveBufferLimit`, both in `comparison`.
