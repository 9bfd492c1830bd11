# Wake-ups: idle nodes and the root leader

**Problem.** 2,400 idle cells on 18 nodes took 23% of a core on the median node and 37% on the root leader, against a target of 10%. Under load the root leader took 71%,
against 25%. Go's CPU profile was flat, and lacked half of that time. `perf record -e context-switches` explained it: CPU time followed the context switches, at 50 to 100 µs each on this
virtual machine. An idle node had 3,300 a second. The runtime's monitor thread took 28% of its CPU: every ordinary system call wakes it, and it then polls every 20 µs.

The first guess was the ticks of idle groups. They were 7% of the profile.

## The root leader

`go run ./tests/cutscale -warmup 1500ms -duration 3s`, one run each, in one series. Each row adds one change. The hypervisor withheld about seven CPUs during the series, which raises all CPU
times: the first row had taken 66-71% without that.

| Change | Commit | CPU, % of a core | Context switches/s | Lag p99, ms |
| --- | --- | --- | --- | --- |
| Before | 231b2e9 | 82 | | 308 |
| Socket calls that bypass the scheduler | 2e4e4f7 | 65 | | 303 |
| Delays emulated at the senders, outside the measured process | 8dd5fd2 | 61 | 4,400 | 304 |
| Other regions' connections read once per cut, behind `SO_RCVLOWAT` | 58fe0df, ab2fc43 | 60 | 4,238 | 306 |
| The leader's fsync held for half a round trip | c782fc4 | 45 | 2,286 | 306 |
| Commit indexes only with the next entry | c782fc4 | 42 | 2,155 | 308 |
| Learners acknowledge every 50 ms | c782fc4 | 40 | 2,008 | 304 |
| Summaries decoded once per cut, with cached rows | 16c76f0 | 34 | 1,914 | 303 |
| Delayed TCP acknowledgements, and the idle changes below | e0a56c1 | 33 | 1,521 | 306 |

- **Reading once per cut** was expected to gain most, and gained 1 point here, and 7 on a busy machine. The monitor thread and the WAL still woke on each cut. The largest step was the fsync,
  which nothing waits for: the leader's own acknowledgement matters only when those of other regions arrive.
- **Branch-free short runs** (80eb01a) decode 2,400 rounded positions in 16-20 µs instead of 53, and encode them in 26 instead of 39 (`go test -bench Column ./internal/model/cut`, busy machine). The gain for the
  leader was below the noise. A faster bit writer alone gained nothing, because the time went into mispredicted branches.

**The target is missed:** 28-34% in the runs with less steal. The message pattern is no longer the limit. `tests/messagefloor` (in 54a2854), which had taken 41% with the old pattern, takes 7-8% with the new one. A profile of the leader has:

| Share | Part |
| --- | --- |
| 24% | Socket writes, which on loopback include the receiver's kernel work: 1,200 entries a second, and pings. A quarter of it is pings, mostly to synthetic nodes that never answer. |
| 23% | Merging, encoding and applying positions, and proposing |
| 22% | Socket reads, and their goroutines |
| 19% | The Go scheduler |
| 12% | Raft's acknowledgements, the WAL and the rounds |

Not built, with estimates from that profile: merging summaries straight into range order (1.5 points); running the readers of a round as coroutines on one thread (1.3); an entry only for every second cut to
replicas that are neither in the quorum nor the farthest (1.5, for 2.5 ms more lag in their regions).

## Idle nodes

Context switches per second of 18 idle nodes with 2,400 cells. One run each, on a busy machine, so differences below 100 are noise. Each row adds one change.

| Change | Commit | Node without a root replica | Root leader |
| --- | --- | --- | --- |
| Before | 231b2e9 | 3,350 | 6,100 |
| Socket calls that bypass the scheduler | 2e4e4f7 | 1,520 | 2,630 |
| Kernel timers for emulated delays | 58bc274 | 1,550 | 2,650 |
| Periodic tasks aligned to cluster time | 93ebe80 | 1,240 | 2,280 |
| Pongs applied on the tick; maintenance of idle cells on one tick (measured together) | f4b22f7, 66bfdf1 | 920 | 1,890 |
| Idle groups skip ticks | 581047e | 850 | 1,750 |
| Quiet regions refresh every 500 ms (this row and the next on an otherwise idle machine) | ab9abdc | 790 | 1,430 |
| Half the pings to a remote leader | 7955c88 | 780 | 1,370 |
| Idle cells skip four of five checkpoints | 93c53a5 | 690 | 1,250 |

At 93c53a5, one run without other work gave 7.7-9.4% of a core on the nodes without a root replica, 9.8-10.8% on the root's followers and 14.6% on its leader. In two consecutive runs of `make bench-cuts`, the median and the busiest node took 7.6 and 11.0% at f814e5e, and 25.9 and 41.9% before.
**The target is missed on the root leader,** and on every node while the hypervisor withholds CPUs. Of the leader's profile, a third is the scheduler, a third sockets and emulated delays, which wake it twice for each remote message, and a sixth the ticks, heartbeats and advance
entries of its 400 replicas. Fewer pings would slow failure detection.

- **Sleeping groups keep their heartbeats.** Those were 6% of a node's profile, and they carry CheckQuorum, the repair of followers and the readiness of the preferred leader. Stopping them would need
  a protocol for each, and was not built. No sleep exceeds 300 ms, so a missed wake-up costs only that.
- **The skipped checkpoints at first gained nothing.** The host polls for a checkpoint before the tick that postponed it, and the unit test called them in the other order.
  `TestIdleCellRarelyWritesCheckpoint` uses the host.
- **Aligned ticks split votes.** Campaigns waited for a tick, and random phases had kept them apart. In 7 of 20 seeds of a new scenario an election missed its expected time; in one, two voters campaigned in the same microseconds twice, and it
  took 1.1 s. Campaigns now have their own timers, and later ranks a random 25 ms (3140444).

## Loss of the root's region

Followers waited 1 s for pings. They now also give up a leader whose log is silent for 700 ms and whose node answers no pings (469e094). Requiring both keeps a leader with a slow loop in office. In 20 simulated seeds
the time without a cut fell from 1.55-1.71 s to 1.27-1.42 s. In those two runs of `make bench-cuts`, the highest lag fell from 1.89 to 1.53 s.
