# A rolled-back disk was elected before a reachable witness answered

**Found by** independent testing of consensus at 7bd288b.

**Symptom.** A node that started on a snapshot led its cell for 100 ms, until a witness in another region exposed it. By then a lagging replica had an
entry of its term, and 20 of 20 acknowledged keys were lost.

**Cause.** One reply from a running peer admitted a replica. Only a sole voter waited for the node's own queries to its witnesses.

**Fix.** Every admission needs the verified disk. Children inherit their admission from an admitted parent. An admission reply now also returns the
start ID of its query, so that a delayed one cannot admit a later start.

**Cost.** A restarted node serves after the round trip to its farthest witness, or after 2 s if one is silent. The start ID is a new trailing field,
which nodes send once the feature level is enabled.

**Tests.** `TestRolledBackDiskAwaitsRemoteWitness`, and the scripts `admission/unverified_disk` and `admission/earlier_start`.

`TestRootIsUnreachableForTenMinutes` required a scan on a restarted replica about 1 s after its start, while its remote witnesses were silent. That is the admission
which this fix forbids. The test now requires the admission within 2.2 s of the start, and scans at once then. Its puts and gets keep their timing.
