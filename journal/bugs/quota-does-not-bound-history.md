# A quota did not protect the disks of the neighbours

**Found by.** A review of the manual at a6f3282a.

**Symptom.** A prefix within its quota accepted overwrites without limit. Their history filled the disks, which then refused the puts of all prefixes.

**Cause.** The quota counts only live rows, and a full disk refuses every writer alike.

**Fix.** Counting history against the quota would refuse the overwrites that a quota promises to accept, on empty disks. Instead, each node bounds the
files of a prefix by four times its quota plus the remaining free space. That is half of what the others leave, as for the other shared limits. Beyond it, the
node tells the voters of those cells to refuse puts for 2 s, and repeats that in each round. A follower or a mirror whose disk is nearly full of other data [pauses instead](full-mirror-or-follower-stops-puts-of-prefix-with-quota.md).

The files of a cell also hold foreign keys after a split, so their sum is only an upper bound. If that exceeds the share, the node measures the part of each
file from its index.

**Cost.** A prefix with a quota whose history needs over half of a disk is refused earlier than before.
Files lag writes by one flush, about 16 MiB for each cell. One peer method is new, under `FeatureLevelCorrectedApply`.

**Test.** `TestOverwritesOfPrefixLeaveDiskSpaceToOthers` and `TestFilesFromBeforeSplitDoNotCountAgainstPrefix`.
