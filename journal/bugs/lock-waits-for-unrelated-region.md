# A local lock waited for an unrelated region

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** A lock whose lease and keys were all in r00 could not be released while r01 was cut off.

**Cause.** For a second key in one cell, a lease recorded the whole range of that cell. The first grant in r01 then moved a part of that range there.

**Fix.** At `FeatureLevelStrictApply`, a lease records exact keys. Above 16 ranges in a cell, or 4 KiB in all, it merges the two closest ranges of that cell into their
common prefix. Only above 16 KiB does it merge across cells, and across the records of leases last. A release joins the ranges of each current cell into one
command, so a key group is still deleted at one revision.

**Cost.** More attachments rewrite the lease, and a renewal rewrites up to 16 ranges per cell instead of one. A merged range, or one from before the feature level, can still
include a cell without a key. Recording every key would make a lease, and so each renewal, unbounded.

**Tests.** `TestLockDoesNotWaitForUnrelatedRegion`, `TestMergedRangesOmitUnrelatedPrefixes`, `TestKeysWithoutCommonPrefixOmitLeaseRecords`.
