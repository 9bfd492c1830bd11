# Scores and hedging

## Questions for separate machines

1. Which change lowered the saturated rate of one region by 8-13%?
2. Do hedges and bypasses shorten the tail where packets cost CPU time and every machine stalls at times, and what do they cost at saturation?
3. Does one region carry its peak with one connection for each of 6,667 services?

## An independent test

Nine real nodes ran on six shared cores: six in one region, and three 80 ms away. About once or twice per second, one of the six stalled for 20-400 ms. One fault in ten was a kill, a drain or a pause of 2 s instead.
Each key had one sequential writer, so each result of a conditional put, delete or bounded increment was predictable. Open loops checked counters for repeated and stale values. A tenth of the calls were cancelled or had short timeouts.

| Run | Calls | Hedges sent | Hedges that won | Wrong results |
| --- | --- | --- | --- | --- |
| Routed, plain, gRPC and sequential clients | 954,000 | 1,785 | 1,303 | 0 |
| The same with the race detector | 510,000 | 1,773 | 1,180 | 0 |
| Four nodes of 0.5, and a round trip of 20 ms | 348,000 | 10,665 | 5,791 | 0 |
| The same with the race detector, after the fixes | 268,000 | 9,377 | 4,003 | 0 |

It found three bugs, which are fixed:

- Beside 2,000 busy clients, a node asked for an interval of 126 ms. A caller with a few gets in a row then waited that long for each, and its gets with a timeout of 100 ms expired unsent.
  Of those gets, 40 of 75 failed, at a median of 84 ms. With the client of 0.5 that was 1 of 95 at 41 ms, and with `window.intervalLimit` it is 2 of 95 at 40 ms. A connection with less than 50 operations/s now keeps to about 20 ms.
- A standby node in another region lagged forever once it had been probed, and got 10 pings per second.
- The first search for late gets visited the ID of each attempt since the client had lost its standby connection, with the mutex.

**Open:** a sequential caller cannot tell a call to another region from a stall. With 3% of such calls and no fault, it counted 84 stalls and began to bypass a node 11 times in 20 s, and had 232 pings instead of 6.
Both of its connections then lag most of the time, so it has no connection for a hedge. Under the faults above, 23 of its local gets took over 100 ms in 120 s, against 14 with the client of 0.5.
Without remote calls, those counts were 4 and 21. A hedge to a lagging node would help, but would repeat each remote call. The client would have to know which keys are remote.
