# The request interval of thousands of clients

## Problem

With one connection for each of 6,667 services, a region of 12 servers failed 49% of its peak on release 0.5. A node asked each client for an interval of its [queue delay](cost-of-packets.md), at most 16 ms, however many clients it had.
556 connections then send it 35,000 packets/s, and get as many back.

## Options

A request waits for about one interval I, and for k round trips. If the packets of n clients load a queue, the round trip is R = R0 / (1 - c·n/I - other load). The sum I + k·R is lowest where I is proportional to R·√n.
A node therefore multiplies the queue delay by the square root of its busy clients on a loop over a reference count. An interval that is proportional to n would hold the packet rate constant, but by this model it costs more latency than it saves. It was not tried.

These are single runs of 10 s at the peak, on the machines of [Scores and hedging](scores-and-hedging.md#on-separate-machines), with 6,667 connections. Latencies are p50 / p99 in ms.

| Variant | Longest interval, ms | Reads | Writes | Errors | Thousand packets/s; MB/s of a server |
| --- | --- | --- | --- | --- | --- |
| 0.5 | 16 | | | 39,000-104,000 in each of 11 generators, or about 2%; the twelfth did not finish | |
| Scores, and the same interval | 16 | | | Five generators did not finish | |
| The queue delay without its bound | 21 | 78 / 482 | 101 / 707 | 0 | 38; 218 |
| Reference count 64 | 31 | 124 / 1,010 | 151 / 1,266 | 581 | 31; 228 |
| The same, without routes | 31 | 82 / 388 | 107 / 430 | 0 | 33; 217 |
| Reference count 32 | 33 | 75 / 422 | 97 / 482 | 0 | 38; 224 |
| Reference count 16 | 123 | 134 / 377 | 143 / 434 | 0 | 57; 154 |

The longest intervals are computed, not measured. In the last row, batches become large enough for routes, which quadruple the connections and save a third of the bytes.

**A wrong guess:** the third row was meant to have no bound, but the typical round trip itself stops at 24 ms.

The reference count is 16, because it gave the [highest saturated rate](scores-and-hedging.md#the-final-version) with 667 connections.

**A second, noisier cluster failed all six runs with 6,667 connections,** and 0.5 did not run on it.

| Variant | Three runs |
| --- | --- |
| With routes, which the long interval started | Two or three generators did not finish each run, and had failed up to 1.4M requests. Each had over 2,000 connections. The others failed 0-210,000. |
| Routes count at most 20 ms of an interval, as before | 0.8% failed in the one complete run, at a read p99 of 2.6 s. One to four generators did not finish the other two. |

The second rule stays, because it keeps the number of connections. These runs do not show that it is better.

An [independent test](scores-and-hedging.md#an-independent-test) found that such intervals made light callers time out. The client therefore limits an interval above 20 ms by its operations in flight and by their timeouts.

## What remains

The frame budget of a loop, the peer window and the turn pause are still separate rules, so this is not yet the one controller that was planned. A node cannot tell distance from a queue.
