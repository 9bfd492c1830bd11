# After a suspend of all machines, the pin of a time held later writes

**Found by.** Independent testing of open leads at a6f3282a.

**Symptom.** A put that was sent 12 s after a pinned time got a revision 8 s before it.

**Cause.** Cluster time runs on `CLOCK_MONOTONIC`, which omits a suspend, and one region takes no large step from its wall clocks alone.

**Fix.** The elapsed time of a node includes the difference between `CLOCK_BOOTTIME` and that clock, so a suspend is a pause. Each reading compares the wall
clock with the monotonic one, and measures the difference again when they diverge, so not even the first write after a resume is behind.

**What remains.** [A start after a long downtime](only-region-writes-at-recorded-time-after-long-downtime.md) is fixed for a cluster of one region. Two cases have no complete fix.

- A hypervisor stops all clocks (`TestKnownBugOnlyRegionStaysBehindAfterUnmeasuredSuspend`). Until time synchronization corrects the wall clocks, the nodes have the inputs of a run without
  the stop, and must acknowledge writes. Afterwards they see only wall clocks that have jumped, as when those are wrong.
- A region starts in a partition after 7 days. It has the inputs of a start with wrong clocks in a minority of regions, which is tolerated, so it must accept writes (I8) and must not follow those clocks.

| Option for the time after the jump | Why it was rejected, on paper |
| --- | --- |
| Follow the wall clocks | Wrong ones make snapshots of times wrong too, and [for good](clock-step-was-permanent.md). |
| Refuse reads of times | Requests for a time and for a revision are identical, so it refuses every backup too. |
| Refuse writes, as after a start | One step of the time server would stop a running cluster until an operator acts, and the writes before the step stay misdated. |

An independent review confirmed that the writes cannot be dated correctly. It noted that nodes could refuse pins and reads of times while most wall clocks disagree, and still serve cuts.
That is not built. It needs all three of these parts, and the first two alone would only postpone the wrong answer until the operator follows the advice of the refusal.

1. A request says that its `as_of` is a time, and no revision. Only the command line knows that today; `client.AsOf` and the protocol take one number for both.
2. A node refuses such a request, and the root postpones scheduled pins, while most wall clocks of the only region are ahead.
3. The root records the span from the first disagreement to the end of the accepted step, and refuses its times for good.

The times between the stop and the first correction of a wall clock stay wrong even then, because no node knows when the stop was.

**Cost.** Each reading of the elapsed time also reads the wall clock. That was not measured.

**Test.** `TestElapsedTimeIncludesSuspendButNoStepOfWallClock`.
