# Two-phase commit with a home that takes no lock

## Problem

A service could not debit a quota and place a VM together. With separate writes, 40 of 40 cuts held half an operation. Quota counters are hot, so a protocol that
locks them for two commits would limit each to a few hundred transactions/s.

## Options

| Option | Result |
| --- | --- |
| Lock all parts, and log the decision separately, or commit in parallel | The hot counter is locked. A key that is locked in this way passes 260 to 530 transactions/s (`two-groups-hot-lock`). |
| One part, the home, decides and writes in one entry | **Chosen.** The same counter passes 30,000 to 41,000/s. There are 2N - 1 commands, and two commits until the reply. |
| Escrow for counters | Not built. Increments and gets return exact values, so they would still wait. |
| A revision for each cell | Not built. A read as of a time between two of them has half a transaction. |
| Hold the position of a cell below its intents | Not built. A lost home would make healthy cells lag. [The horizon](horizon.md) replaces it. |

A model of the protocol without Raft had no violation in 100,000 seeds. `tests/mutation/two_phase_test.go` has its broken variants of the commit protocol.
One has no counterpart: a Decide after its deadline returns an unknown outcome, from which a coordinator concludes nothing.

## Changes from the model

- A decision lists only the parts that write in the selected branch. Failed and read-only transactions store none, and need no Forget. Every Resolve carries the revision of
  the home's answer instead, so a key that was only read cannot be written below the transaction.
- The only Prepare of a two-group transaction holds no other lock, so it waits for any holder. Wait-die applies only to the other commands.
- An error names the cell of the home, not its key. The node then needs no check of the caller's grants for that key.
- A recovery can lose an abort marker or an intent, and a repeated Decide could then commit above the lost interval. The home therefore aborts on a vote that precedes its own
  recovery, or is older than the 2.5 s between the surveys of any recovery.

## Wrong guesses

- **Waking waiters after the apply of a Resolve.** A new Prepare in the same entry takes the key first, each time. The leader now proposes the waiters directly behind the Resolve.
- **Repeating a read until its key is unlocked.** With that queue, a hot key is never unlocked between two entries. A get or a list that finds a newer lock returns the key as of that
  Prepare. A read-only transaction cannot, because its other keys may have changed since, so it goes through the log after 50 ms.
- **Returning every locked read to the gateway after 50 ms.** With voters across regions each lock lasts longer, and each attempt waited for a new holder. With 12 callers
  on 8 keys in three regions, 7 and 46 of about 12,000 gets timed out after 2.5 s. Such a replica now waits for 1 s: in one run no get and one list timed out,
  and the p99 of gets fell from 1.9 to 1.1 s. A cell in one region [now does too](bugs/continuous-transactions-starve-gets.md).
- **Refusing an undeclared key from the local directory.** A transaction directly after `rule set` failed on other nodes. A node now asks the root first.
- **Leaving that refusal to the cell of the first key.** Its revision told the client that no earlier attempt had taken effect, although the home may have committed one.
- **Closing fences at the first key.** A takeover across groups was rejected for ever, because the open fence is in the home.

## Cost

`make bench-txn CPUS_PER_NODE=4 SCENARIO_FLAGS='-case-duration 3s -filter group'`, on a busy machine. Each transaction has an increment and a put of 100 bytes. The second run
keeps the writes of a transaction in a slice instead of a map, and filters lock lookups by hash. The third also prefetches the put of a Resolve. The noise exceeds the effect of both.

| Case | First run | Second run | Third run |
| --- | --- | --- | --- |
| One caller, p50 in ms: one group; two groups | 1.24; 2.17 | 1.06; 2.51 | 1.26; 2.67 |
| 2,048 callers, one group: per second; CPU in µs | 67,100; 54 | 69,900; 43 | 57,200; 64 |
| The same with two groups | 35,200; 115 | 32,800; 112 | 36,700; 113 |
| Two groups, one counter: per second | 40,900 | 30,100 | 31,700 |

With groups that are 70 ms apart, one caller in the region of the home has a p50 of 75.4 ms and a p99 of 82.5 ms (`make bench-txn-regions`).

The main job at 1.2M requests/s on 192 cells used 48.3, 48.4 and 49.0 s of CPU without a declaration, and then 48.7, 48.6 and 47.9 s with all keys declared.

[Later work](transaction-throughput.md) found that one node led nearly all cells in these runs. The target of 100,000 two-group transactions/s on three nodes of four cores is missed. Each node applies all three commands on its one consensus loop, in 17 µs together,
which bounds it to 58,000/s. The target needs 8 µs. The profile is flat: Prepare takes 4.4 µs, Decide 5.7 and Resolve 5.5. Across them, decoding the parts takes 2.3 µs, the lock and
intent indexes 3, and the table 2.5. A flat encoding of parts and votes would remove most of the 41 allocations. More consensus loops would use the idle cores, of which there are 8.

## Contention among many groups

Attempts over three or more groups abort each other. Three changes of the coordinator were tried in the simulation, with 256 callers in one region, for 2 s with one seed. The figures are commits per second.

| Groups of each transaction, of all | 3 of 8 | 4 of 4 | 4 of 8 | 4 of 32 | 8 of 16 |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 240 | 88 | 113 | 416 | 77 |
| An attempt releases its locks at its first failed vote, not its last vote | 240 | 104 | 121 | 487 | 75 |
| Also, later attempts prepare one part at a time, in key order | 267 | 109 | 158 | 486 | 89 |
| Also, the first of those Prepares waits for any holder | 63 | 13 | 36 | 187 | 26 |

None was kept. The last looked best on paper, because it queues the callers at one key. The probable reason for its result is that the home is locked last, out of order, so the head of the queue still aborts.
A total order needs a lock on the home before the Decide, and a round trip for each part while locks are held.

The coordinators of one loop now claim the keys that they will lock, and wait for each other in memory. Only those of different loops still compete. These are the ranges of three seeds, on three nodes.

| Groups of each transaction, of all | 3 of 8 | 4 of 4 | 4 of 8 | 4 of 32 | 8 of 16 |
| --- | --- | --- | --- | --- | --- |
| Claims end with each attempt | 242-249 | 66-106 | 104-128 | 478-524 | 74-102 |
| They last through delays of up to 32 ms | 291-365 | 164-208 | 186-239 | 507-617 | 146-201 |
| They last through all delays | 476-508 | 318-349 | 365-402 | 713-820 | 306-334 |
| **Only the key of the conflict stays claimed** | 372-456 | 311-336 | 219-242 | 593-618 | 131-141 |

One caller alone commits 350-410. The gain comes from the whole loop backing off. The third row is the fastest, but one key in doubt would block all other keys of each transaction that needs it.
More loops mean more competitors, which was not measured.

### Queues across nodes

Two further changes were tried on top of the claims, with 256 callers on nine nodes, for 2 s with one seed. The figures are commits per second.

| Groups of each transaction, of all | 3 of 8 | 4 of 4 | 4 of 8 | 4 of 32 | 8 of 8 | 8 of 16 |
| --- | --- | --- | --- | --- | --- | --- |
| Unchanged | 333 | 246 | 192 | 496 | 188 | 110 |
| After a conflict, an attempt first prepares its lowest part alone, and waits for any holder | 178 | 87 | 71 | 338 | 64 | 49 |
| So do the waiters of its claims, for a second | 227 | 127 | 131 | 427 | 153 | 123 |
| Instead, the delay after a conflict is up to 2 ms for each waiter of that key | 349 | 260 | 193 | 505 | 226 | 108 |
| The same with 8 ms | 359 | 279 | 210 | 506 | 233 | 120 |

Neither was kept. A queue in a cell adds a third commit while locks are held, and its head is often younger than another holder, so it still aborts.
The longer delay gains at most a quarter on nine nodes and 40% on three. It ends no abort, and one lost conflict could idle a busy key for 256 ms.
One coordinator for each contended key would end the aborts, but nodes would have to forward whole transactions, which needs a feature level.

## The exact rules of locks, failures and recoveries

Locks cover the keys of the conditions and of both branches. Writes, expiry and the end of a lease wait for the locks on their keys, and go ahead of later transactions on any of those keys. Gets and lists wait only for keys that a branch may write, and a page may end before such a key.

On a conflict, a transaction waits, or the node aborts and repeats it until the timeout. There is no deadlock. A key outside the home passes a few hundred transactions/s in one region, and one per round trip between regions.
Transactions that share keys in three or more groups queue on the node that received them. Those of different nodes can abort each other, so hundreds of callers on three nodes pass 130 to 600/s together.

| Failure | Effect |
| --- | --- |
| The node that received the call | Its keys stay locked for about a second, or for 3 s if a cell was that slow. Their leaders then ask the home, and commit or abort. |
| A group other than the home | Transactions with its keys are refused. Those that were decided complete when it returns. |
| The home | Keys in other groups that had voted are *in doubt* until the home returns or is recovered. Their reads and writes fail as `UNAVAILABLE` with the reason `KEY_LOCKED`, the key and the cell of the home. In the first 3 s, a read with a timeout below 1 s times out instead. Scans and feeds stop at them. Nodes lock no further keys for a home that has been silent for 0.5 s. |

A [forced recovery](../docs/recovery.md) decides them from what has survived, and aborts those whose decision is lost.
**A transaction across cells may be kept only in part if its revision is in the lost interval of one of its cells.** The plan lists each part that is in doubt,
and each part that a surviving cell has committed, with its first key, its home key and its revision. `history` and `changes` show the writes at that revision.
A node remembers the last 16 MiB of committed parts, shared equally among the other cells. Each checkpoint of a cell stores 2 MiB of them, which outlast restarts and moves. The plan says so if its list may be incomplete, also beyond 1 MiB.
The outcome of a retry is unknown if the home has lost the transaction and another group has not. Snapshots up to the lowest `LOST AFTER` of the plan are whole.
