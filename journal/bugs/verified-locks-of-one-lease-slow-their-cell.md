# Many verified locks of one lease slowed their cell

**Found by** independent testing of locks at dbf8d07.

**Symptom.** 16,000 locks of one lease, each with one fenced write, took 38 s, against 4.9 s at a30d092.

**Cause.** Each acquisition and verification copied the keys of the lease. Above 256, each verification also looked up all their rows.

**Fix.** Each key is an entry of a B-tree, with counts for each lease. The search for released keys runs when the verified ones have grown past a multiple of 256, or of up to a quarter of their number.
The same load took 6.3 s in one run on six cores.

**What remains.** A revocation, and the pruning after each 256 unverified keys, still read all entries of the lease. The entries of deleted keys stay until they are pruned or the lease ends,
up to 511 unverified ones for each lease. The same testing saw a data file of 40 MB after 10,000 such keys of 4,000 bytes.

**Test.** `TestVerificationAllocatesIndependentlyOfLockCount`.
