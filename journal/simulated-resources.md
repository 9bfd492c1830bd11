# Limited machines in the simulation

Overload, scans and slow nodes caused write outages on real machines, while every simulation passed. A simulated task took no time, and a
link had no rate and no queue, so no queue could fill. [Testing](../internal/tools/simulation/README.md#limited-machines) describes the model that was added.

## Choices

The rejected options were judged by reasoning, and were not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a task costs | A fixed cost, and a cost for the bytes that it handles | Its real duration would end the replay of seeds. With only a fixed cost, batching would make capacity unlimited. |
| Who gets a core | The thread with the lowest weighted runtime, in slices of 100 µs | Without slices, one flush would block pings, which a kernel prevents. With turns per task, a loop of short tasks would starve. |
| How a sync takes time | It delays the executor's next task | Suspending the task in a coroutine is exact, but deadlocks the one thread if the task holds a mutex. |
| Send queues | Those of package `transport` | A copy would not follow later changes of their bounds or priorities. |
| Checking the answers | Each get is compared with the newest acknowledged revision of its key | The checker's search does not suit half a million requests on 48 keys. |
| Counting elections | Campaigns that a replica won | Terms also rise with transfers, which are the intended reaction to a slow node. |

With the limits off, the trace hashes of random seeds 1 to 4 were the same before and after the change. With one limit of 4 MiB/s at a time, the
closed-loop capacity is between 70% and 105% of what the bytes permit (`TestEachResourceBoundsCapacity`).

## What it showed before flow control

The machines are those of `smallMachine`, and the seed is 1.

| Scenario | Result |
| --- | --- |
| Three nodes, puts of 128 B, 8 KiB or 256 KiB at 2 to 10 times their capacity for 6 s | The goodput was 2% to 8% of the capacity, and write outages lasted about 19 s. |
| Two or three of three nodes stopped for 85 of every 100 ms | Write outages lasted 25 s. |
| 48 greedy scans at 70% of the capacity of six nodes | The p99 of puts rose from 9 ms to 404 ms. |
| One of six nodes stopped for 70 of every 110 ms, or with 100 ms of packet delay | The p99 of puts rose from 2.7 ms to 67 ms, or to 202 ms. |
| One of six disks with syncs of 100 ms | The p99 did not change. A rise was expected, but the two other replicas commit without that disk. |

The collapse under overload is deeper than on real machines, which kept about half of their goodput. The simulation lacks the pollers' load shedding and
the backpressure of client connections, which is the likely cause. Its figures compare versions, and do not predict hardware.
