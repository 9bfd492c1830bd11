# A running voter admitted the lost majority during a pending recovery

**Found by** independent testing of recoveries at 22cccfe.

**Symptom.** A cell had lost two of three voters, and the root crashed between its proposal of the recovery and the arrival of the directory. The two voters returned and
acknowledged about 400 puts. The root then committed the recovery, and the puts were lost outside any reported interval.

**Cause.** A [pending recovery](survivors-forget-recovery-after-crash.md) only kept replicas that were not admitted from vouching. The third voter had kept running, so it
vouched, and its reply and the returning replica's own were a majority.

**Fix.** The rule now has no exceptions, and the command establishes it on every survivor before it calls the root:

- On a node with an unresolved pending recovery, no cell replica vouches for another or becomes admitted.
- Every node that has answered a survey must store the pending recovery. The sources and a root majority were not enough, because a returning node accepts the reply of any
  remote node that claims to know all recoveries.
- A voter that starts just before that store gets replies without the pending recovery, and may miss the second survey. Each survivor therefore reports the nodes that have sent it
  the queries of a start since the middle of the delay between the surveys. If one has a silent replica of the plan, the command fails without a change.

An exception for cells with a leader was rejected: the replica of a healthy parent admits the children of its splits, and a replica without its keys cannot tell whether a recovery includes it.

**Cost.** After an interrupted or failed command, each new or restarted cell replica waits for the root and up to 8 s, even in a healthy cell. A node that answers a survey but
cannot write its WAL, or stops during the command, makes the command fail. The error names it.

**What remains.** Voters that never stopped, because they were cut off or paused, are still admitted (`TestCutOffMajorityWritesUntilItIsFenced`). The root has [a pending recovery of its own](lost-root-voters-serve-during-recovery.md).

**Tests.** `TestRunningVoterAdmitsNoneDuringPendingRecovery`, `TestRecoveryFailsIfSurvivorMissesPendingRecovery` and `TestRecoveryFailsIfVotersStartBeforePendingRecovery`.
