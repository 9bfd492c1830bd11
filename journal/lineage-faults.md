# An independent test of recovery by lineages

This test of [lineages](lineages.md) used real processes and only the commands of the manual, at 832dc274, 7607e620 and 48623a15. Up to ten clusters shared six cores of a busy machine.

## The promises

| | From docs/recovery.md, docs/fault-model.md and the README | Checked by |
| --- | --- | --- |
| 1 | An acknowledged write is kept with its revision, or is in a reported lost interval of its key. No value is invented. | Both records |
| 2 | A snapshot reads as before, or fails with exit code 7. So do `cut wait` and `--min-revision` for a lost write. | Both records |
| 3 | No revision or cut number gets a second meaning, and no feed crosses an interval. | `promisecheck` |
| 4 | A recovered lease cannot be renewed, and keeps its keys until it ends. Fencing tokens increase. | `promisecheck`, the runbook |
| 5 | `recover` changes nothing if it refuses, and can be repeated after an interruption. | The command record |
| 6 | Nodes that return are fenced, and `inspect` prints their writes. All replicas agree afterwards. | The command record, `verify` |
| 7 | Of two recoveries of the root, the earlier stops until an operator decides. A choice of `--source` reports the writes of the other history. | The command record |

## The command record

Up to three writers put unique keys through the command line, at up to about 40 puts/s together. A region was usually cut off for 1.5 s before its loss, so that its mirrors were behind.
After each recovery, every acknowledged put was compared with a list and with the printed intervals. The script is not in the project.

| Scenario | Clusters | Acknowledged | Lost | Outside the intervals |
| --- | --- | --- | --- | --- |
| The five steps of the runbook, with a lease | 1 | 202 | 0 | 0 |
| Its timing, three times on each release | 6 | 781 | 0 | 0 |
| The lost nodes start 1 to 3.3 s into `recover`, among splits and merges | 2 | 1,007 | 10 | 0 |
| The coordinator is killed during `recover`, of cells and of the root, among splits and merges | 2 | 1,169 | 20 | 0 |
| A recovery on 0.5, one before `upgrade finalize` and two after it | 2 | 999 | 36 | 0 |
| Four nodes of 0.6 and five of 0.5, with each release as the coordinator and as the command | 1 | 1,265 | 68 | 0 |
| Two zones of a region of 21 nodes in two pools | 1 | 166 | 4 | 0 |
| A refusal, and `--source` with the abandoned disk or the outdated mirror; once not finalized | 5 | 165 | 61 | 0 |
| Two recoveries of the cells that both acknowledge writes, and then either as the source | 3 | 799 | 171 | 0 |
| A recovered root misses the recovery of a cell, which has acknowledged no write | 1 | 105 | 0 | 0 |
| Two recoveries of the root, and `CONFIRM_ABANDON` | 1 | 184 | 61 | 0 |
| The same, with writes to a cell that keeps its majority in the later cluster | 2 | 804 | 241 | **In both runs; 17 in the second** |

Five of these clusters also repeated 180 scans of cuts and times from before and between their recoveries. 131 were unchanged, and 49 exited 7.
Three more runs ended early, because the script named no listed source.

| Seconds from the loss of a region with the root until | 0.5 | 0.6 |
| --- | --- | --- |
| The root is recovered | 5.9, 7.1, 7.2 | 5.7, 6.1, 7.1 |
| A recovered cell accepts a put | 10.8, 11.9, 11.8 | 10.5, 10.9, 11.8 |

## `promisecheck`

Each run has at least one of each of the four faults of `make test-promises-recover`.

| Run | Operations, cuts and scans | Result |
| --- | --- | --- |
| `make test-promises-recover` | 34,523; 11,127; 2,573 | No violation |
| Seed 61, also with interrupted merges | 29,143; 9,478; 2,839 | No violation |
| Seed 62, with `-region-size 21`, beside up to five other clusters | 24,005; 6,335; 5,027 | No loss or wrong answer. **The cluster was not healthy 60 s after `recover-two-regions`.** |
| The same seed, alone on the six cores | 33,166; 10,714; 6,459 | No violation. That fault took 59 s instead of 88 s. |

In the failed run, one `status` still lacked the answer of a running node of the region with pools. The logs have no error, and moves of cells had gone on until a few seconds before.
The second run points to a shortage of CPU, but does not prove it, so the failure is a known issue.

## The earlier reproductions

50 reproductions of the bugs of releases 0.2 and 0.4 run `recover`. 47 pass.

| Reproduction | Result |
| --- | --- |
| `old-epoch-deletes-keys-of-live-lease` | It depends on a removed step, the renewal of a recovered lease. |
| `recovery-changes-revision-of-etcd-write` | It fails: a kept put gets a new `mod_revision`. That is the [intended renumbering](renumbered-keys.md), which the manual states. |
| `conversion-drops-mirror-of-prefix` | Not run. It needs running nodes of 0.3. |

## Findings

1. **The writes of an abandoned cluster can be in no lost interval.** [The design](lineages.md#still-open) names this, but the README no longer did. For such a put, `cut wait` exited 0 and `get --min-revision` exited 3.
   `inspect` printed all 17. A fix must record an interval in a cell that has its majority, which only a recovery does today. The README lists it again.
2. After `CONFIRM_ABANDON`, `--stopped` must name nodes that are running, and a refusal for a missing source prints the choices of only one cell. The manual now explains both.
3. Two checks had become weaker, and [are restored](changed-checks-0.6.md#verdicts-on-the-recovery-by-lineages).

Not tested: TLS, clock faults, large cells, a refusal for missing history, and keeping the earlier of two clusters.
