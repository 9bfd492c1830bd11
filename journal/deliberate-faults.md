# Deliberate faults

A check that passes proves little unless it can fail. `make test-mutations` builds the simulation once for each fault in
`tests/mutation/faults_test.go`, through `go test -overlay`, so no fault is in the source or in the binary. `make test` only
checks that each fault still applies.

A fault counts as caught if the checker or an invariant reports a violation, and the same test passes without the fault. A compile
error, a panic, a timeout, an inconclusive history and a scenario's own assertions do not count.

## Results

Random seeds catch all of them; some must also be caught by a scenario. The seed is the first that catches the fault, and changes with the code.

| Fault | Effect | Caught in | Check |
| --- | --- | --- | --- |
| `acknowledge_before_fsync` | Raft responses are sent before the WAL has synced | `TestRandomFaults/seed=2` | invariant: an undamaged disk keeps synced data |
| `skip_wal_fsync` | The WAL never calls fsync | `TestRandomFaults/seed=1` | invariant: an undamaged disk keeps synced data |
| `report_uncommitted_position` | A leader reports the time of an entry that it has only proposed | `TestRandomFaults/seed=1` | invariant: reports are committed |
| `skip_read_confirmation` | A leader answers reads without a quorum round | `TestRandomFaults/seed=1` | checker: durable |
| `accept_claim_of_deposed_leader` | A forwarded read ignores the terms of the other voters | `TestRandomFaults/seed=5` | checker: durable |
| `read_before_read_index_is_applied` | A confirmed read does not wait for apply | `TestRandomFaults/seed=1` | checker: durable |
| `take_read_index_of_earlier_probe` | A read accepts a reply to a probe from before its arrival | `TestRandomFaults/seed=1` | checker: namespace |
| `drop_retry_results_at_apply` | Apply stores no retry result | `TestRandomFaults/seed=1` | checker: linearizable |
| `drop_retry_results_from_checkpoints` | Checkpoints omit the retry results | `TestRandomFaults/seed=3` | checker: durable |
| `repeat_retried_rows` | Apply stores no retry result for a batch of rows | `TestRandomFaults/seed=1` | checker: durable |
| `store_rows_of_next_cell` | A batch does not end at the end of its cell | `TestRandomFaults/seed=1` | checker: durable |
| `overwrite_kept_row` | A batch replaces the keys that it must keep | `TestRandomFaults/seed=1` | checker: linearizable |
| `ignore_witnesses` | A node answers every challenge with a proof | `TestRandomFaults/seed=1` | invariant: one entry per index |
| `treat_restored_copy_as_restart` | A copied directory is admitted by a majority | `TestRandomFaults/seed=7` | invariant: one entry per index |
| `report_unknown_outcome_as_refused` | The gateway forgets an attempt with an unknown outcome | `TestRandomFaults/seed=6` | checker: durable |
| `serve_snapshot_before_apply` | A page is read before its position is applied | `TestRandomFaults/seed=1` | checker: as_of_read |
| `collect_pinned_history` | Collection ignores pins | `TestRandomFaults/seed=1` | checker: retention |
| `skip_clock_clamping` | Cluster time is never adjusted to the peers | `TestRandomFaults/seed=2` | invariant: revisions follow true time |
| `ignore_after_revision` | Apply ignores `after_revision` | `TestRandomFaults/seed=1` | checker: causal_order |
| `feed_skips_sealed_segments` | A poll reads only the active memory segment | `TestRandomFaults/seed=1` | checker: feed_complete |
| `feed_repeats_polled_changes` | A cursor takes the changes of a shared poll that it already has | `TestRandomFaults/seed=1` | checker: feed_order |
| `feed_ignores_ownership` | A cell answers for keys that it has split off | `TestRandomFaults/seed=2` | checker: feed_complete |
| `feed_ends_cut_before_its_writes` | A cut ends before all cursors have reached it | `TestRandomFaults/seed=1` | checker: feed_order |
| `feed_resumes_after_undelivered_changes` | A token holds what was read, not what was delivered | `TestRandomFaults/seed=1` | checker: feed_complete |
| `watch_progress_overtakes_changes` | So does the progress of a watch | `TestRandomFaults/seed=1` | checker: feed_order |

The checker names the promise that a client saw broken, not the cause: a write that is applied twice, or although it was
refused, often shows first as `linearizable` or `durable`.

## What random faults missed

With 40 seeds of independent faults, five deliberate faults (`acknowledge_before_fsync`, `skip_read_confirmation`,
`ignore_witnesses`, `treat_restored_copy_as_restart` and `collect_pinned_history`) produced no violation from the checker or from the
log, report and clock invariants. Each needs a particular coincidence, such as a power loss of a majority between an acknowledgement
and its fsync, or a read that reaches a resumed leader before its first tick. Passing seeds therefore said little about these five
properties. The scenarios in `internal/tools/simulation/history_test.go` create the coincidences, and leave the verdict to the checks.

Each random run now has a second phase (`internal/tools/simulation/correlated.go`) that creates them on a random cluster shape, cell and
replica, with random timing. It follows a complete `Finish`, so the first phase keeps its faults and checks. It starts each fault
on a healthy cluster, because a block rollback is in the fault model only if the witnesses could save a newer sequence. Correlated
faults therefore do not overlap with independent ones.

- The final scans retried an expired pin until their timeout. They now pass an expiry to the checker.
- `ignore_witnesses` at first survived its scenario, because a second mechanism found the rollback: a heartbeat that commits
  beyond the end of the log. The scenario now restarts the third replica too, which leaves only its record as a witness.
- `skip_wal_fsync` never reaches a client, because the node detects the loss and stops. The simulation permits that only after
  it has damaged the disk, and that invariant is what catches the fault.

## Faults of splits

| Fault | Effect | Check |
| --- | --- | --- |
| `drop_retry_results_at_split` | The child inherits no retry result | checker: cut_read |
| `omit_writes_from_prepared_child` | Writes during the copy miss the child's table | checker: durable |
| `read_keys_of_child_from_parent` | A get skips the check of ownership | checker: durable |
| `scan_keys_of_child_from_parent` | A page continues beyond the parent's end | checker: as_of_read |
| `report_position_for_range_before_split` | The root ignores the generation of a report | invariant: reports are committed |
| `checkpoint_parent_before_child` | A parent writes a checkpoint while its child is unsaved | invariant: a child is saved before its parent moves on |
| `install_parent_before_child` | A copy of a parent is installed before its child | the same |
| `reset_child_on_replay` | A replayed split discards the child's log | invariant: one entry per index, or an undamaged disk keeps synced data |

## Moves

| Fault | First seed | Caught by |
| --- | --- | --- |
| `move_skips_joint_consensus` | 1 | The invariant that voters change by joint consensus |
| `move_ignores_zones` | 2 | The invariant that voters are in distinct zones |
| `move_forgets_removed_replicas` | 1 | An intact node takes itself for rolled back, because an outdated leader expects its deleted replica |

## Late duplicates

Two faults need a message that arrives again after its receiver has moved on. Random links duplicate messages, but rarely at the right time.

| Fault | Before | With `late_duplicates.go` at the end of each random run |
| --- | --- | --- |
| `accept_result_of_earlier_get` | It had been deleted, because the random runs did not catch it. | Caught in seed 1, by `checker: durable` |
| `move_forgets_removed_replicas` | Unrelated changes had moved its catch from seed 30 to seed 148 of the permitted 200. | Caught in 12 of the first 12 seeds |

The reason given for the deletion, too few concurrent gets, was a wrong guess. One sequential client suffices. The fault needs a gateway in the cell's
region without a replica, and a duplicate of a result that arrives during a later get, after a put. Raising the number of seeds was the other option for the
second fault. It would have cost minutes, and left the catch to chance.

## Revisions ahead of the clock

`ignore_after_revision` once showed in seed 2, and later survived all 200 seeds. It needs a revision that is still ahead of a leader's clock when the
client's next write arrives there, which the runs had left to chance. Each run now ends with one put per cell whose `after_revision` is 200 ms ahead.

## Reports of impaired nodes

Seed 20548, one of 1,500 new seeds, stopped at a report with an unknown cell list. The nodes were right. The invariant compared the first byte of a header
with the kinds of reports, and so skipped each message with the flag of an impaired sender, here a node with a stalled disk. It now checks those too.

## In CI

Neither the deliberate faults nor the race detector ran in CI, so a check could lose its power unnoticed. The seeds of one fault used to run in
sequence. They now run in rounds of 1, 2, 4 and so on, on one process per core, because most faults show in the first seed. All faults took 143 s and
23 CPU-minutes on a shared 32-core machine, including the search through seed 148. With the late duplicates they took 41 s and
15 CPU-minutes, under less load. `make verify` then took 120 s, and `make test-race` 207 s.

With the race detector, the simulation package had not finished after 94 CPU-minutes. Each of its clusters runs on one goroutine, so it is left out.
The concurrency of a real node shows in `tests/`, where `go test -race` used to instrument only the test process. The nodes are now built with the
detector too, and write their reports to files that the test binary reads at its end, because a killed node has no exit code to report a race with.
A race that was added to the server on purpose failed the run, although every test passed. The detector found no other.

## Three faults that had been deleted

The random runs missed `count_removed_voter_for_claim`, `free_lock_before_fencing` and `local_feed_ignores_ownership`, so each run now ends with a step for each
(`closing_faults.go`). The first two were caught in seed 1, and the third in 1 of 8 seeds. It was missed while its puts stopped at a fixed time, and not after the split.

## One binary for all faults

CI took 31 minutes, and the 90 faults took 494 s of them on 32 cores. Each fault recompiled its package and all that import it, linked a binary, and repeated its
seed without the fault, although 55 faults share seed 1.

The overlay now adds each mutated function body beside the original, behind a test of an environment variable. That needs one build, and one control run for each seed, on the
same binary. All faults took 222 s and 24.5 CPU-minutes on 13 cores that other work shared. The two changes were not timed separately. A fault can no longer
change a constant, only a use of it; none did.

Three faults depended on chance. `declare_inside_dissolved_group` failed its scenario, but no random run dissolved a key group, so it survived all 200 seeds and failed CI.
A first repair, which counted the message of the scenario, had fixed only the first of the two requirements.

| Fault | First seed before | Change | First seed after |
| --- | --- | --- | --- |
| `declare_inside_dissolved_group` | None of 200 | A closing step in odd seeds | 1 |
| `keep_horizon_at_declaration` | 16 | A closing step in even seeds | 2 |
| `read_straggler_as_reported` | 40 | That step, and a checker rule that a declared key stays at the horizon | 2 |

The latest first seed of any fault is now 7. A fault that 1 seed in 15 catches survives 200 seeds with a probability of one in a million; at 1 in 100 it is 13%.

## Three faults that only scripted tests catch

| Fault | Test | Gap |
| --- | --- | --- |
| `grow_spanning_cell_in_one_region` | A recovery into a region of five zones | Not tried against the random runs |
| `answer_probe_with_cached_term` | The read scripts of `multiraft`, and a stale row in `TestProbesRevealNewTermToStalledLeader` | 200 random seeds missed it. The fault freezes the first reply, and only a cluster without an earlier election still has that term |
| `date_proof_by_its_result` | Its scenario, which must end in a safety violation | It needs an idle cell, and has no closing step yet |
