# Every node called every root replica

**Symptom.** The first `cutline init` of 960 one-core servers timed out after two minutes, waiting for a cut. The machines of the root replicas
did not even answer their neighbors. 54 servers had been ready in 9 s.

**Cause.** This is inferred from the code and from the fix; the overloaded machines gave no profile. A replica without a leader marks its
answers as provisional, and a node then asks all other replicas. So 960 nodes connected to each of seven replicas, and pinged it 20 times a
second. A slow replica counts as down, which sends its callers to the others and does not reduce the pings.

**Fix.** In a region of more than 64 nodes, a round of attempts asks one remote replica, the directory is fetched from a remote one only after
30-60 s, an unanswered ping is repeated once a second, and no optional ping is sent. The directory is fetched at most 50 times a second per
region, and TCP keepalives start after 15 s instead of 2 s. These changes were made together. The next `init` took 55 s.

**Test.** `TestLargeRegionsSpareRemoteRootReplicas`.

Requests of clients [overloaded one-core replicas too](cut-readers-stopped-cuts.md).
