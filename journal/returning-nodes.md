# Returning nodes

## The problem

A rolling restart of three one-core nodes at 600,000 requests/s failed 1.2M requests in 18 seconds, even with the [client that recovers from stalls](client-stalls.md).
The guess was that a returning node gets its clients too early. The CPU time and the leaders of each node in each second showed five other causes.

| Observation | Cause |
| --- | --- |
| In the rolling restart, one survivor used a whole core, and the node that had just returned 0.5. | Its clients returned too *late*. `safe-to-stop` released the next node while the first still reported itself as slow, and an idle connection was pinged only every 3 s. One node then had nearly all clients. |
| Refused calls did not move to the idle node. | Each refusal shrank the window that both connections share, and a client that was shedding did not try its standby. |
| After 60 s down, a node led 7 cells while it was saturated by its catch-up for another 13 s. Calls to some cells timed out. | Each leader decided alone, from the state of one replica. |
| Leaders moved between the survivors during that catch-up. | The backlog for the returning node counted as a slow link. |
| Afterwards the node kept only 8 of its 17 leaderships. | The catch-up counted as saturation, whose penalty falls by an eighth in 30 s. |

`under_replicated_groups` was 0 for the first 10 s of the catch-up, because the lag of a voter began when its node was live again.

## The decision

`flow.Return` gives a restarted node one penalty for its leaderships and its clients, which replaces the flag that only clients saw. [Flow control](../docs/flow-control.md#returning-nodes) has the rules.

The penalty of slow nodes was not reused, because it also moves leaders away. After a cold start, the first node to finish would have collected every leadership, and then returned most.
The node instead sets the flag of its heartbeat replies that declines a preferred leadership, which leaders of 14cca3b honour too.

## What each step gained

These are single runs on a busy machine. [Performance](../docs/performance.md#stalls-restarts-and-overload) has the alternating runs.

| Version | Rolling restart | A zone lost for 60 s at 450,000 requests/s |
| --- | --- | --- |
| The new client with the nodes of 14cca3b | 1.2M failures at 600,000 requests/s | 105 failures, all while the returning node led cells |
| With the penalty, the faster pings, the spill-over and no transfers for the backlog | None at 530,000 requests/s | None after the return, but 2.6M while other work took the survivors' CPUs. 8 of 17 leaderships returned. |
| Without a saturation penalty during the catch-up | | 14,411 failures while the survivors supplied the catch-up. All 17 returned. |

The changes of the second row were not measured separately.

The alternating runs did not confirm a gain in the rolling restart. An earlier pair had 1.2M failures with 14cca3b and none with the new version, but of the next three
the new version was worse in two. One pair on six nodes, with `write-only.json` at 65% of the peak, had no failure in either version, and a p99 of 8 and 9 times that before.
The rolling restart now takes 50-100% longer, because each stop waits for the previous node.

## What remains

- Two of three nodes at 65% of the peak run at about 97% of their own. Any other load on their cores then fails requests.
- The survivors supply the catch-up without a rate limit, when they have the least to spare.
- A node that was paused or cut off, and not restarted, gets no penalty.

## Rolling restarts on two machines

On three one-core nodes of a busy machine, where two nodes carry 97% of their capacity, 8157c3c5 failed 1,694, 284 and 0 thousand requests, and 14cca3b 973, 0 and 0. On six two-core nodes of an idle
machine, neither version failed a request, and both stayed within three times their p99 (docs/performance.md). So no benchmark has yet shown a gain of the gradual return, which triples the duration of the restart. Only its simulation tests do.
