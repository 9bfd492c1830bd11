# The repair of a cut log needed a wholly intact peer

**Found by.** The design of [its repair](corrupt-cut-log-accumulates-and-stops-root.md).

**Symptom.** With another corrupt file on each root replica, none was repaired, although every cut was intact on two of them.

**Cause.** A copy failed at the first file with a wrong checksum. Replicas write their files at different cuts, so a third replica cannot supply that file.

**Fix.** A replica under repair rebuilds such a file from its own checkpoint, whose segments have their own checksums. The description in the peer's manifest names the first cut and the header of
the last one, and both must match. No format or protocol changes.

**Cost and limits.** After a rebuild the source is not told of its corrupt file, and finds it by its own verification. The copy still fails if the local files lack a cut of that file or
have a corrupt one, so damage to the cuts of one file on all replicas stays until they expire. A file that the peer cannot read is not rebuilt.

**Tests.** `TestCutLogIsRepairedFromPartlyIntactPeers`, `TestCorruptFilesOfCopyAreRebuiltFromLocalFiles`. `TestKnownBugRebuildNeedsAllCutsOfFile` shows the limit.
