# A cluster on confirmed older copies gave cuts and revisions a second meaning

Found by independent testing of recovery at a6f3282a. After a start on older copies with `CONFIRM_COPY`, a published cut read another value, `cut wait` confirmed a lost write, and an etcd revision was issued twice.

**Cause.** The confirmation only admitted the replicas, which continued their epoch from an earlier state.

**Fix.** `CONFIRM_COPY` admits nothing. The waiting node with the lowest ID runs the command of `recover`, limited to the groups whose voters all answer and are mostly such copies.
Lost intervals, the jump of cut numbers and etcd revisions, and the end of fences all follow from that one mechanism.

No node can tell a current copy from an older one, and a planned move must not end every lock and feed. `CONFIRM_CURRENT_COPY` states that case.

**Rejected.** A loss entry from the first leader, without a new epoch. The root's cut numbers, the barrier of leases and the directory's records of losses all follow the epoch.

**Cost.** A restore from copies takes two recoveries of at least 2.5 s each, copies every group to two voters again, and leaves the old replicas in `fenced/`. It also waits for the nodes of mirrors.

**Tests.** `TestConfirmedOlderCopiesGiveNoCutSecondMeaning`, `TestConfirmedCopiesWaitForEveryVoterAndForConsentOfMajority`.
