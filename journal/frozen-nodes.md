# Bounded reads on a frozen machine

## Problem

A mirror that was frozen for 20 s with both its clocks [answered a read with a bound of 3 s](bugs/bounded-read-exceeds-bound-after-freeze.md) from before the freeze. The first report called that impossible to fix,
because the node has the inputs of a run without the freeze. That holds only for a node that hears nothing. Its peers and its clients have clocks that kept running.

## Options

All but the chosen ones were rejected on paper.

| Option | Result |
| --- | --- |
| **The age of a proof also counts cluster time** | Chosen. Cluster time already follows the regional peers after a freeze. In the simulation, a mirror that reaches its region and no voter exceeded the bound 1 s after the freeze, and now keeps it. |
| **The Go client compares the advance of a node's cluster time with its own clock** | Chosen. Each response has that time already, so the protocol is unchanged, and it works with nodes of 0.5. |
| The request carries the time of the caller | It would cover forwarded reads too. It compares the clocks of two machines, so bounds below their offset of up to 100 ms would never be local. |
| The client compares the revision of the result with its own estimate of the time | It needs no state. An idle cell is a second behind, and a region up to 5 s, so it would miss every shorter freeze. |
| Fail the attempt, and try another node | A client with one endpoint would then fail for ten times the freeze, although a quorum can answer. |

The client repeats the read with a bound of 1 ms, after 1 ms. Removing the bound would change the meaning of `min_revision`, which alone permits any age.

Cluster time may run 10% slow, so the client detects a freeze that exceeds a tenth of the time since the node's last response, plus 1% of the bound. It compares with the time at which it sent the request, so
a late response or a pause of the client causes no repetition. The cost is a few arithmetic operations for each response, and one more clock reading for each batch of bounded reads on a node. Neither was measured.

## What remains

| Case | Is a fix possible? |
| --- | --- |
| The caller has never heard from the node, or was frozen with it, and no peer has answered yet | No. Both have the inputs of a run without the freeze, in which a mirror must answer in a partition. |
| Another node has forwarded the read, before the frozen one has its next clock reading | Yes: the same comparison between nodes. Their responses to reads have no time. |
| `Ranges.ListRange`, and unary calls of other gRPC clients | Yes: a time in those responses, with the identity of the node, because a channel does not say which node has answered. |

Tests: `client.TestBoundedReadIsRepeatedAfterFreezeOfNode` and `simulation.TestFrozenMirrorKeepsBoundOnceItHasTimeOfItsRegion`. Each fails without its change. No real virtual machine was frozen.
