# A damaged inode of a history file ended every later start

**Found by.** Independent testing of storage at a6f3282a.

**Symptom.** After the replica was repaired, each start failed with `bad message` while it removed the old directory.

**Cause.** ext4 returns EBADMSG for such an inode, also to `unlink`, and `removeUnusedStores` returned that error. Only EIO started the repair of a running
replica.

**Fix.** A failed removal of an unused directory is logged. `filesystem.IsUnreadable` counts EBADMSG and EUCLEAN like EIO.

**Cost.** The damaged file keeps its space until the file system is repaired.

**Test.** `TestDamagedInodeIsRepairedAndEndsNoLaterStart`.
