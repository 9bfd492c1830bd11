# After a restart on a full xfs disk, the ballast was never released

**Found by.** Independent testing of storage at a6f3282a.

**Symptom.** No flush or merge could run, so no deletion freed space, while the ballast still held 104 MiB.

**Cause.** A start repeats `fallocate` for each ballast file and spare segment. xfs first reserves space even for an allocated range, and fails. The count of
ballast files then ended at 0, and an intact spare was deleted.

**Fix.** `Preallocate` succeeds on a full disk if the blocks of the file already cover the range. A ballast file counts even if it gets no space.

**Cost.** None.

**Test.** `TestBallastOfEarlierProcessIsReleasedIfAllocationFails`. The behaviour of xfs needs root, and was checked on an image.
