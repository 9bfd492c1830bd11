# Readers of cuts stopped the cuts

**Symptom.** On 960 one-core servers, four runs of `cutline check` stopped cuts for most of six minutes (I6). Writes went on.

**Cause.** A root replica posted every request to its Raft loop, and encoded the answer there: about 220 KB for all 2,400 ranges. The only
bound was 16,384 pending requests. A caller that got no answer, or a refusal, asked the next replica, so the overload reached the leader.

**Reproduction.** One run each; the local one has 18 nodes on one CPU each, 2,400 cells and 4,608 readers of all ranges.

| | Before | Budgets alone | Budgets and the inbox (dfd1a21) |
| --- | --- | --- | --- |
| Simulation, two seeds: longest time without a cut (39-50 ms without readers) | 1,630, 1,209 ms | 155, 304 ms | Within 100 ms of that without readers |
| `make bench-cut-readers`: cut lag p50; p99 | 3,548; 6,452 ms | | 285; 335 ms |
| Cuts/s | 58 | | 183 |
| Answers/s | 2,663 | | 48 |

**Fix.** [The report path](../../docs/cuts.md#budgets-of-a-root-replica) has the rules.

- A replica admits requests against a budget before they reach the loop, and answers them against a budget for each class.
- The first version posted each admitted request. A burst within the budget then still queued in front of Raft's messages. Now the loop has one task for all of them, which takes 32 at a time.
- Workers encode and send. The encodings of 16 large cuts are kept.
- A refused node slows all its requests of that class, and asks the same replica again. Equal small requests that wait share one call.

**A second bug, in the fix.** Reads of the cut log at first counted against the small budget too. In `make bench-cuts` on one CPU per node, lag samples never ended again after
the first partition. The inferred cause: a delayed request needs an older cut, which costs more, so the backlog sustained itself. Commit ac40c93 removed that charge, and the samples
recovered. No simulated test covers this, because tasks take no time there. The highest lag without the root leader's region was then 2.3 and 2.4 s, against 1.8 s in earlier builds; the cause was not found.

Not built: never sending reads to the leader. It may be the only reachable replica, and it has the same budgets as the others.

**Cost.** Heavy readers get far fewer answers, as the last row shows. The budgets count elapsed time on low-priority threads, which overstates the cost on a
busy core. The costs per call and per byte are estimates for machines that tunnel their traffic, and were not tuned. The run on 960 servers was not repeated.

**Test.** `TestCutReadersDoNotDelayCuts`.
