# A node that resumed from a suspend failed the etcd calls of other nodes

**Found by.** Independent testing of the [fix of header order](etcd-header-omits-write-to-other-cell.md), which introduced it. No release had it.

**Symptom.** After each suspend of a node for 5 s, puts in another region briefly failed with `FAILED_PRECONDITION` or `ErrTimeout`.

**Cause.** Until its next adjustment, the node answered pings with its old time. One such pong failed all calls at once.

**Fix.** For 2.5 s after an offset above 1 s appears, the time bounds are partial, and calls wait for the correction, also in their commit
wait. A node that agrees with most regions drops a clock that was that far behind after 1.5 s without a pong. Ignoring it at once would
let its cells assign revisions below a returned header.

**Cost.** Calls pause until the next pong, about 1 s. A lasting offset fails calls 2.5 s later.

**Tests.** `peer.TestNewClockOffsetAwaitsCorrection`, `etcdapi.TestCommittedPutWaitsForCorrectionOfClock`.
`etcdapi.TestPutRepeatsPartialSurveyBeforeItsCommit` fails without the repetition of a partial survey, and `TestSurveyIsPartialOnlyWhileLargeOffsetIsNew` if the gateway drops that flag.
