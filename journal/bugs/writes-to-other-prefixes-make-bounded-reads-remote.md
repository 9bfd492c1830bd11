# After 512 written keys, writes to other prefixes made bounded reads remote

Found by independent testing of the clients at a6f3282a. In a partition, a mirror stopped serving a key that lay between two written keys.

**Cause.** The client joins its written ranges to bound their number. A joined range covered the read key, and each write in it raised all its keys.

**Fix.** The client keeps a sample of 32 reads. It joins the ranges around those last, and divides a joined range around a write if a sampled read lies in it.

**Cost.** A checksum for each bounded read, and up to 32 comparisons for a write into a joined range. A client that reads from more than 32 places between its writes protects only some.

**Test.** `TestWritesAroundReadKeyDoNotRaiseItsRevision`.
