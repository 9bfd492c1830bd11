# Under write load, an etcd `Range` for one row timed out

**Found by.** Independent testing of the etcd API at 7bd288b.

**Symptom.** With 100 MB under the prefix, a third or more of the calls with `limit` 1 took over 10 s.

**Cause.** `count` came from a digest of all remaining rows. That digest and the first page were charged to the background rate.

**Fix.** The first page of each cell is foreground work, like a list. The other rows are counted without a digest, and cost only their keys.

**Cost.** A flag in page requests, at `FeatureLevelStrictApply`. A count still reads the blocks that hold the values, so the background rate
now underestimates it.

**Test.** `TestInteractiveScanChargesNoValuesToBackgroundRate`.
