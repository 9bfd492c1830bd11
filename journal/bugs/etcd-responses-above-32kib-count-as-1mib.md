# etcd calls failed once about 130 responses of over 32 KiB were unsent

**Found by** independent testing of the memory fixes at 12cc1c2.

**Symptom.** Half of 300 concurrent reads of 33 KiB failed with "too many requests".

**Cause.** The default pool of gRPC gives 1 MiB to each such message, and the new bound on unsent responses counts the capacity.

**Fix.** The codec copies such a message into a buffer of at most twice its size.

**Cost.** One more copy of many etcd responses.

**Tests.** `TestCodecHoldsAtMostTwiceTheMessageSize`.
