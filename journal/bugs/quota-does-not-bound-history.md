# A quota does not protect the disks of the neighbours (open)

**Found by.** A review of the manual at a6f3282a.

**Symptom.** A prefix within its quota accepts overwrites without limit, and their history stays for the whole retention.

**Cause.** The quota counts only live rows.

**Fix.** Not attempted. Counting history would refuse the overwrites that a quota promises to accept, for as long as a window or a pin lasts, so it needs a
second quota. A rate limit times the retention bounds the history.

**Test.** `TestKnownBugOverwritesExceedQuotaOnDisk`.
