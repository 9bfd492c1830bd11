# Splits at ascending keys reached cuts at four per second

**Found by** independent testing at a6f3282a.

**Symptom.** After a partition, 100 splits at ascending keys took 25 s to reach a cut.

**Cause.** Each split had the previous child as its parent. Each parent sent its own change, which the root rejected until it had that
parent, and the retry came 500 ms later.

**Fix.** The oldest unrecorded ancestor on a node sends its splits and those of its local descendants in one change, in order. The same case
now takes 0.8 s.

**Cost.** None known. The change has the existing format.

**Test.** `TestChainedSplitsReachRootTogether`.
