# Lock waiters queue

**Problem.** Every waiter of `AcquireLock` watched the lock, and answered each release with a grant, a put, a revocation, a read and a new watch. A handover
therefore cost as much as all waiters together.

| Option | Result |
| --- | --- |
| A key for each waiter, which watches its predecessor | Rejected: those keys would appear in the scans, watches and history of the lock's prefix, and each waiter would renew a lease. |
| A replicated queue in the cell of the lock | Rejected: new state, a feature level, and a dead waiter blocks the lock for its TTL. |
| A random backoff | Rejected: it delays the handover whenever it overestimates the waiters. |
| A turn that rotates among the waiters | Rejected: an idle waiter would read and watch again at each rotation. |
| **An advisory queue in each client and node** | Chosen. Its loss or failure only costs attempts. |

The rejected options were reasoned, not built. A waiter passes its turn on after 0.5 s and keeps watching, so a lock that is held for long ends with all its waiters
watching, as before, and its release costs two attempts for each second and node. One timeout for each paused waiter would add up, so the first timeout gives all the turn.

**Result.** Handovers per second of one lock that is released at once, in three alternating runs of 8 s. Each waiter had its own client. Three nodes and all clients shared
three cores of a machine with a load average near 200, so the runs are noisy.

| Waiters | Client of 14cca3b | With queues |
| --- | --- | --- |
| 10 | 145, 166, 132 | 155, 129, 126 |
| 100 | 35, 52, 34 | 81, 122, 139 |
| 1,000 | 4, 7, 6 | 103, 122, 99 |

With 10 waiters, the waiter that has just released the lock and the first waiter of each of the three nodes still compete, so the queues gain nothing.
