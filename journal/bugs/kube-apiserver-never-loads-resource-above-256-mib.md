# kube-apiserver never loaded a resource whose first page exceeded 256 MiB

**Found by.** Independent testing of kube-apiserver at 7437957.

**Symptom.** After a restart with 3,000 Secrets of 100 kB, every watch of Secrets got `429 storage is (re)initializing`.

**Cause.** The watch cache lists 10,000 objects per page, which no flag changes, and a `Range` failed above 256 MiB even with a limit.

**Fix.** A `Range` with a limit in key order ends at that size, with `more` set and the full `count`.

**Cost.** etcd never returns a short page with `more`. A client that ignores `more` and stops at a short page now misses rows where it
used to get an error.

**Test.** `TestOversizedPageEndsEarlyWithMore`.

**Related.** The same testing found that a Secret with 1 MiB of data is refused, because its metadata brings it above the limit of a value.
That limit is part of the formats of entries and frames, and the refusal is explicit, so it is only documented.
