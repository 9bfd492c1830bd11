# Writing the archive

History existed only on the replicas: 9-12 TB for an hour of the full job, and nothing older. The archive moves it to object storage. [archive-reads.md](archive-reads.md) has the reading half.

## Where the progress lives

Only the chosen option was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Each leader uploads, and logs its archived position in its cell | The first plan. It adds state to splits, merges, recoveries and checkpoints of every cell. A reader also needs a catalog: keys of 4 KiB do not fit in names, and an hour of one region has 48,000 names to list. |
| Upload the history files as they are | Replicas flush at different revisions and merge their files, so each version would be uploaded several times, and a change of uploader needs trimming. |
| **A coordinator for each region, whose only state is the latest manifest** | Cells do not know of the archive. Chains belong to key ranges, so a split narrows a chain, and a merge is two chains until the next base. A takeover is a list and a get. |

The manifest repeats all tables of its chains. That costs about 0.1% of the uploaded bytes with 12 cells, and makes a read independent of the length of the history.
Coordinators need no lock, since two manifests are both true. A round takes its time before it reads the latest manifest, so a paused coordinator writes an old name that nobody continues.

The root lowers the floors that it sends to nodes to the archived positions. Holding the root's own floors would have been less code, but they are per window and not per region, so the failed bucket of one
region would have filled the disks of all.

Tables use the block format, the writer and the merge of the history files. A new base is due when the later tables cost 1 to 2 times the base, depending on the cell ID, so that equal cells do not write theirs in one round.

## Cost

Three nodes shared two cores, with 12 cells, 1M keys of `control-plane.json`, a window of 20 s, 8,192 requests in flight and SeaweedFS on loopback. Other work kept the machine's load above 100.

| Export of the versions | Uploads in the servers' CPU profile of 120 s | Versions; bases | Lag p99 |
| --- | --- | --- | --- |
| Pages of `ReadChanges`, sorted again by key | 4.1% | 3.3%; 0.9% | 37 s |
| **One merge of the deltas and segments** | **2.6%** | 1.9%; 0.7% | 36 s |

The pages looked safer, because feeds had tested their handling of late versions and merges. But they sort by revision what is already sorted by key. The merge needs the same rules, and the model tests of both now check it.
The profile omits the garbage collector's and the HTTP transport's shares. Bases were 37-42% of the versions; with the cells of the full job they should be about 70%, which would add 0.6 points.

The saturated rate could not resolve this cost. Alternating runs of 95 s with the pages, on four cores that were not saturated and with a directory as the store, gave 56,100, 48,100 and 44,500 writes/s without an archive, and 59,600, 47,100 and 46,200 with one.
Their lag p99 was 32-33 s. On two saturated cores, single runs gave 43,500 without, 47,300 with the pages and 41,200 with the merge, in different minutes.

TLS disables compression, here as in the history files. At 13,000 writes/s for 60 s, the versions took 163 MB for 177 MB of keys and values (at the workload's mean of 226 bytes), which is 0.92. Without TLS it was about 0.6.

## Bugs that the simulation found

The first four random seeds passed. Of the next 30, five failed. Later batches of 50 and 36 had one failure each.
After these fixes, seeds 200 to 259 passed at 832dc274. Seeds 260 to 271 passed at ed9d107c, whose check also reads the end of each gap.

| Failure | Cause | Fix |
| --- | --- | --- |
| **Wrong rows** (three seeds; one was traced) | One replica extended a chain. Another, which lagged, found a base due at the end of that chain, and wrote it from a state that it had not reached. | A base needs the position of the replica, which is also asserted. |
| A time was archived, but not found | Probably this sequence, which a scenario now has: the store of a region fails, and its cell moves. The new region uploads the old history under a recent time, where no reader looks. | Manifests list such arrivals. |
| A gap without a loss | A cell left a region with a failing store, and returned. | None. That archive does lack the interval, and the other one has it. |
| **11 s were skipped without a report** | A manifest had dropped a chain, probably because its coordinator had an outdated directory. The restarted replicas had no floor yet, found revision 0 expired, and started at their position. | They search their files for the oldest complete revision. |
| A time was archived, but not found | Two coordinators started at the same microsecond, and the reader skipped the second manifest. | The low bits of the time are the ID of the node. |

## Not done

- Pins that are older than the start of the archive are not uploaded.
- A region that is cut off from the root still keeps its archived history, because the cluster does not read from the archive.
- Small tables are not merged, so a large cell with few writes gets a base for every 256 KiB of nominal cost: up to 1 GB a day.
- One worker deletes expired objects one at a time, and reads two manifests for each old pin. That was not measured at full size.
- A cell that moves uploads its whole window again.

## The cost at saturation

Three nodes of four cores ran the main job at 6c08cb57 for 62 s, with 1M keys and 40,000 requests in flight. Runs without an archive alternated with runs that archived to a directory on the nodes' disk.
They served 2.59, 2.76 and 2.83M requests/s without it, and 2.57, 2.61 and 2.63M with it. The pairs differ by 1%, 5% and 7%, so the target of 5% is narrowly missed at the median, 5.4%.
