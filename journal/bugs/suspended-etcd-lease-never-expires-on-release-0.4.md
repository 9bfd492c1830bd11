# A suspended etcd lease never expired after a restore into nodes of 0.4

**Found by** independent testing of restores of etcd namespaces.

**Symptom.** A namespace was backed up before its first etcd call after a restore or a refill. The restore of that backup into nodes of 0.4 exited 0, and the keys of its leases stayed, even after the upgrade.

**Cause.** The backup has such a [lease](restore-deletes-keys-of-etcd-leases.md) without a deadline, and the restore stored it unchanged. Release 0.4 gives it none when it reopens the namespace.

**Fix.** If the target cannot suspend leases, the restore stores the row with its remaining time as a deadline.

**Cost.** In such a target that time starts when the row is written, not with the first etcd call.

**Test.** `TestSuspendedLeaseGetsDeadlineUnlessTargetSuspendsLeases`.
