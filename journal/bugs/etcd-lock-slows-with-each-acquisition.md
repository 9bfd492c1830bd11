# Each acquisition of an etcd lock slowed the next one

**Found by.** Independent testing of the etcd lock service at 77f63644.

**Symptom.** After 12,000 acquisitions of one name, an uncontended `Lock` took 8.5 ms, against 1.9 ms for a new name.

**Cause.** [Each acquisition has its own key](delayed-unlock-releases-later-acquisition.md), whose deletion stays in the metadata until its event is purged. Each read of `NAME/` visited all of those, as did any range over deleted keys.

**Fix.** A read of the current revision continues with the rows of existing keys once the deletions that it has visited exceed the keys by 16. Reads of earlier revisions, and the stored pages of writes, are unchanged.

**Cost.** The rest of such a read takes one more search for each key.

**Test.** `cell.TestCurrentNamespaceReadSkipsDeletedKeys`.
