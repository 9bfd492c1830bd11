# A resumed leader writes below an etcd header

**Open.** No fix is kept.

**Found by** independent testing of clocks at c5dc526.

**Symptom.** Two replicas of a cell, its leader among them, were suspended for 1.5 or 2.8 s. Writes that began after an etcd response got revisions up to 1.36 s below its header, so a watch from that header would miss them.
In the simulation, the first write is 1.2 s below after a suspend of 1.5 s, and 2.5 s below after one of 2.8 s.

**Cause.** A survey extrapolates the last measurement of a silent clock (`includeSilentClocks`), but the monotonic clock of a suspended machine stands still. The third replica cannot elect a leader, so the resumed one keeps its term
and its quorum. It assigns revisions from its former cluster time until an adjustment moves that to the time of the running peer (`followRunningPeers`).

**Controls.** The simulation has no inversion if the monotonic clocks keep running during the pause, or if only the leader is suspended. Nor had it one for a write that was sent from another region at the resume.

**Attempts.** Both made cluster time invalid after a forward jump of over 100 ms of the wall clock relative to the monotonic clock.

- Until the next adjustment: the inversion remained in 8 of 8 seeds.
- For a further 500 ms: the inversion was gone in the seeds whose output was read, but it was not kept. Every such step of one wall clock would stop the writes of that node, and a wall clock that keeps stepping
  would stop them for good, although that fault is tolerated. Cluster time could also become invalid again, which no caller has had to handle. It would still miss a wall clock that is corrected only after the resume.

**Tests.** `TestKnownBugSurveyOmitsSuspendOfMajority`, with the control `TestSurveyCoversPauseOfMajority`. They compare the write with the survey from which a header is taken, and make no etcd call.
