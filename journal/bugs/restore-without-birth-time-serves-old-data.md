# A restore passed as the original without birth times, or on a new volume

**Found by.** Independent testing of storage at a6f3282a. The new volume is from a review of the documented limits.

**Symptom.** On ext4 with inodes of 128 bytes, older copies on most nodes served without a confirmation, and acknowledged writes were gone. A volume snapshot
that was restored to a new volume was no copy either.

**Cause.** The identity of the marker file was its inode number and birth time. Without the latter only the number remained, which ext4 reuses. A snapshot keeps
both.

**Fix.** The identity file also stores a `FileOrigin`: the inode generation where there is no birth time, or else the change time, and the serial numbers of the
disks below the file system. A difference makes the directory a copy, and binds its confirmation to that origin. It is a separate field, so earlier releases
still start on the directory. A snapshot that is reverted in place, or restored to a device without a serial number, stays
[undetectable](block-rollback-without-witness.md).

**Cost.** A cluster whose volumes are all replaced by snapshots needs a confirmation. On a file system with neither birth times nor generations, so does a
`chown` of all directories. The first start of this release only records the origin. The serial numbers were tested on a model of sysfs, not on cloud volumes.

**Test.** `TestOriginOfMarkerRevealsCopy`, `TestConfirmationHoldsForOneOrigin`, `TestDeviceSerialsFollowPartitionsAndMappedDevices`.
