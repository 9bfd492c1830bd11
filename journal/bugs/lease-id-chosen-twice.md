# A restarted node chose a lease ID twice

**Symptom.** At 228991a, seed 700102 of `TestRandomFaults` violated `lease_end`: a client acquired a lock with a lease that had expired 5 s earlier.

**Cause.** Without a request ID, as in the etcd API, a node hashed its name, a counter and its cluster time. The counter starts again with each process, and
cluster time is 0 until the clock is valid. Two grants that arrived directly after two starts got the same ID, so the first client used the lease of the second.

**Fix.** The hash takes the start ID of the process instead of the time. `TestRestartedNodeChoosesNewLeaseIDs` fails without that.
