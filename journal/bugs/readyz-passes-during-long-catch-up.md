# `/readyz?replicas` passed a minute into a catch-up

**Found by.** Independent testing of upgrades at a6f3282a.

**Symptom.** A node that was still far behind became ready, so a rolling update stopped the next pod, and the cell with it.

**Cause.** The probe looked only at the return penalty, which ends after a minute without progress. A follower does not know its own lag.

**Fix.** The probe asks the leaders of its voters, the root included, for the reports that `safe-to-stop` uses. After a start each voter must be caught up. From
then on, the probe fails while `status` would name the node as not catching up, so a burst of writes fails none.

**Cost.** Each probe makes one call to each of those leaders.

**Test.** `TestNodeIsNotReadyUntilItsLastCopyEnds`.
