# A feed that started before a restore survived it

**Found by.** Independent testing of restores at a0d31dd.

**Symptom.** A client failed over to a standby before the restore, and watched from a revision of the source. The watch continued through the restore, so its cache kept a key that the backup lacked.

**Cause.** [The bound](source-revision-is-valid-on-restored-cluster.md) was checked once, and only for `from_revision`.

**Fix.** Before each response, a watch or change feed compares its start with `restored_at`. A token or a cut number counts as an unknown, earlier start. Tokens carry the `restored_at`
that their feed has passed. Checking their positions instead would refuse a replay from revision 0, and accept a token of a node that had not yet learned of the restore.

**Cost.** Tokens of a restored cluster are 12 bytes longer. A restore also ends the feeds from the target's own cuts and tokens.

**What remains.** An etcd client resumes from a bare revision. It is not recognized if it got progress beyond `restored_at` from a node that had not yet learned of it, and reconnects before that node does.
By default a restore [repeats its step](restore-succeeds-without-expiring-times.md) until all nodes confirm one call, which leaves the 3 s of that call.

**Tests.** `tests.TestRestoreExpiresFeedsThatStartedBeforeIt`, `tests.TestKnownBugEtcdWatchOfIsolatedRegionResumesAfterRestore`.
