# A full btrfs disk ended its node, and every later start

**Found by.** Independent testing of storage at a6f3282a.

**Symptom.** The write of the WAL manifest failed with ENOSPC.

**Cause.** btrfs stores a file of 45 bytes in its metadata, where `FS_NOCOW_FL` does not apply.

**Fix.** Format 2 of the manifest fills a block. The padding comes first, so all bytes that change lie in the last sector, and the checksum covers the whole
file. A node converts its manifest once the cluster has `FeatureLevelCorrectedApply`, so it can go back until then.

**Failed attempts.** Preallocating a block for the file of 45 bytes would have kept the format, but btrfs still stored it inline.

**Cost.** A new file format. A disk that is already full keeps the old one until it has a free block.

**Test.** `TestManifestIsPaddedOnceDiskHasSpaceAndStaysPadded`. The behaviour of btrfs needs root, and was checked on an image.
