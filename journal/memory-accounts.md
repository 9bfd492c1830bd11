# One tree of memory accounts

## Problem

Under large puts with little CPU time, a node of 0.5 with a budget of 1,231 MiB reached 2,246 MiB. The documented machine for that budget has 2,052 MiB.
The node also read its cgroup once, and ignored `memory.high`.

Heap profiles of three real processes showed where the bytes were. The budget counted only the first row.

| Memory | Limit in 0.5 | Observed |
| --- | --- | --- |
| Tables and unflushed history | The budget | 32 to 364 MiB on the leaders, and 593 MiB on a starved follower |
| Entries for a lagging follower | 1 GiB, and 1 GiB for copies | 1,024 MiB. `raftnode.acquireChunk` and `bytes.Clone` had 94% of a live heap of 1,504 MiB. |
| Entries that a follower has not applied | 256 MiB for each cell | The same two functions had 449 MiB on the starved follower. |
| Garbage | Half of the budget, on top | About 450 MiB |
| Free arena pages | 384 MiB | Not measured |

The largest part was therefore on the healthy nodes: they kept the log for the starved one. Eleven accounts of clients, of 256 MiB each, did not depend on the machine either.

## Design

`flow.Account` is a counter with a parent. A child may hold half of what its siblings leave, between a minimum and a maximum. [The manual](../docs/overload.md#memory) has the limits.

- **Uses that change with each request are sampled** every 200 ms: data, logs, admitted requests and peer queues. The path of a request gains no shared write. A log adds the size of each entry to a plain integer.
  A node can overshoot by what it receives in that time.
- **Clients reserve** in their shares, as before. Frame connections still count in steps of 64 KiB and 1 MiB.
- **One signal reclaims memory.** While the total is exceeded, the backlog limit of each cell falls to 4 MiB. The existing refusal of a leader and pause of a follower then apply.
- **A paused follower drops entries.** It waits only for its own flush, so no cycle of waits exists. `lacksMemoryForEntries` has the argument.
- **The collector has a soft limit.** It stays above the live heap, so a node over its limit does not collect continuously.

The tree replaced `access.InputBudget`, the accounts of unary and of stream responses, the counter of frame responses, and the budgets of etcd calls and of feed cursors.

## Options

| Option | Outcome |
| --- | --- |
| Count logs against `--memory-budget` | Rejected. A lagging follower would make puts fail as `NO_SPACE`, and would move replicas. |
| Drop entries whenever the node is exceeded | Rejected. A node with full tables would never apply the deletes that free them. |
| A least headroom of a quarter of the live heap | Tried. Values of 15 KB are on the Go heap, so full tables peaked at 1,940 MiB. With a tenth they peak at 1,718 MiB. |
| Shrink the input of streams too | Rejected. Its refusal closes a connection, and gives unknown outcomes. |
| Defer the copies of a follower whose tables exceed the budget | Not built. It cannot tell whether its cell still commits, so a stuck third voter would stop the cell. See [the open bug](bugs/follower-grows-beyond-memory-budget.md). |
| Move transaction results into the tree | Not built. A split copies results without their principals, which needs its own share rule. They count as data. |
| Scale the limits of admission and of peer queues | Not built. They count for the total, and were below 6 MiB in all runs. |
| Use `memory.soft_limit_in_bytes` of cgroup v1 | Rejected. The kernel's manual calls it best effort and deprecated, and applies it only under contention. |

## Measurements

Three nodes and the generator each had one CPU of a shared virtual machine. The load was 512 concurrent puts of 15 KB for 15 to 28 s. A starved node shares its CPU with three busy loops.
Each figure is the highest peak resident size of the three nodes, in MiB.

| Load | Budget | Limit of the process | 0.5 | Accounts |
| --- | --- | --- | --- | --- |
| 100 keys, one node starved; two runs | 1,231 | 2,052 | 1,561 and 1,983 | 885 and 1,776 |
| 24 cells, one node stopped for 12 s | 1,231 | 2,052 | 2,808 | 1,761 |
| 24 cells, two nodes starved | 1,231 | 2,052 | 1,642 | 1,380 |
| 900 MB of rows, one node stopped | 1,231 | 2,052 | 3,206 | 1,718 |
| 1,020 MB of rows, one node starved | 1,231 | 2,052 | Not run | 1,788 |
| Two nodes starved, and the third stopped for 6 s | 300 | 556 | 1,099 | 636 |

The last row exceeds its limit, and served 4,469 puts/s instead of 5,536.

With one starved node, puts varied from 2,706 to 14,480 a second, and some runs had an outage of over 4 s. The accounts were suspected first, but none was near its limit in the slowest run.
In four further alternating pairs, the code without them had three such outages, and the code with them had none. The cause is unknown.

A follower with a budget of 512 MiB that caught up on 4,000 small entries, each of which rewrites a value of 1 MiB, peaked at 1,261 MiB. Its process limit was 853 MiB, and 0.5 had peaked at 1,852 MiB.
That excess was not profiled.

The cgroup cases ran with files in a chroot, not under a real limit. With `memory.high` or a lowered `memory.max` of 256 MiB, puts were refused at 262 and 267 MiB resident, where 0.5 grew to 1,009 and 771 MiB.

The main job is no slower. In eight alternating pairs of `make bench RATE=150000 WARMUP=2 DURATION=10` on four CPUs, the servers used a mean of 27.1 s of CPU time before (23.7 to 28.6), and 27.2 s after (25.0 to 29.0).

## The exact bounds of each account

Retained entries, unsent responses, waiting rows, etcd ranges, unary requests and large frames each get at most half of what the other uses leave, and at least 32 MiB.
The limits of 256 MiB below fall by that rule, except for the two kinds of input whose refusal ends a connection.

While all accounts together exceed their limit, `cutline_memory_free_bytes` is negative, and a node reclaims memory:

| Role | Until its next flush |
| --- | --- |
| Leader | It refuses writes as `OVERLOADED` once its cell has 4 MiB of unflushed history. |
| Follower or mirror | It stops applying at 8 MiB, and then drops further entries, which its leader sends again. It still votes, and accepts the first entry of a new leader. If its flushes fail, it accepts entries whenever its cell needs it. |

`cutline_memory_account_bytes` has these values of `use`:

| Use | Content | Bound |
| --- | --- | --- |
| `data` | Tables, unflushed history and retry results | The budget |
| `log` | Entries that no checkpoint covers yet, and unsynced WAL records | The limit of all accounts, and 256 MiB per cell on a follower |
| `retained_log` | Entries that are kept for lagging replicas | 1 GiB, and as much again during copies. A replica that needs more copies the history files that it has missed. |
| `input` | Received requests and open gRPC streams | See the next table. |
| `requests` | Admitted operations, estimated from samples | 128 MiB of reads and 128 MiB of writes; a quarter of that for one cell |
| `responses` | Results that streams have not yet sent, in whole MiB per stream, and unsent responses of unary calls | 32 MiB per stream; beyond 256 MiB in all, about 1 MiB per stream. Unary calls: another 256 MiB, then about 1 MiB and one response per connection. Scans: the same again, and once more for feeds and watches |
| `scan_pages` | Rows that scans have read and not yet sent | 4 pages of about 1 MiB per scan |
| `peer_queues` | Messages that wait to be sent to peers | 32 MiB, or one message, for each [lane of each connection](../docs/event-loops.md#peer-connections) to a peer; beyond 512 MiB in all, about 1 MiB or one message per lane |

Socket buffers, the frame that a connection is writing and the pages that are still being read are not counted. Of `scan_pages`, only those that wait for a rate limit count for the node.
A scan, feed or watch ends as `UNAVAILABLE` if it has a response of 4 KiB or more while the unsent responses of such streams on its connection exceed the free part of their 256 MiB.
The watches and the change feeds of a connection are compared with that part separately.
The Go client retries a refused scan for as long as another of its scans makes progress. It also cancels the scans that its caller has not read for 1 s, and resumes them later. It treats change feeds likewise.
This limit, and that of the [rows that wait for a rate limit](../docs/security.md#rate-limits), also bound `scan_pages`. The Go client and etcd watchers resume a feed.

Received requests have four accounts of 256 MiB on each node. A principal, or without TLS a connection, may hold half of what the others leave of each.

| Input | Counted | Beyond the share |
| --- | --- | --- |
| Unary gRPC calls | The announced length, the metadata and 4 KiB, until the response is sent | The call is `OVERLOADED`. |
| Streaming gRPC calls | The metadata, and each message until its handler has it | The connection is closed. |
| Plain frames | The announced length, once 64 KiB of the frame have arrived | The connection is not read until there is room, and gets heartbeats. Meanwhile, connections that have stalled within such a frame for 2 s are closed. |
| Other input of frame connections | About one read of each connection that waits, in whole 64 KiB | The connection ends with `OUTCOME_UNKNOWN`. |

The metadata of a call has at most 64 KiB. A node has at most 65,536 open gRPC streams, with the same shares. A further one is `UNAVAILABLE`.

A connection whose unsent unary responses exceed the free part of their 256 MiB gets `OVERLOADED` for gets, lists and etcd ranges. An error then also replaces
any other response of 4 KiB or more: `OVERLOADED` for a read, such as that of a lease or the status, and `OUTCOME_UNKNOWN` for a call that can have an effect.

Cells flush early when the unflushed history of their node exceeds its free budget or its free memory. A follower waits for its flush before it applies further entries, once that history exceeds half of the budget.
A new leader may exceed that half by the size of its log. Beyond that, its cell serves nothing during each flush that the entries of earlier terms need.
Once a flush has failed or taken 10 s, a leader, a removed replica and the source of a recovery may use the whole budget instead of half. A leader that needs more, or that then refuses writes for its backlog, transfers its role.
A node that refuses writes postpones each scheduled flush once, by at most one period.
