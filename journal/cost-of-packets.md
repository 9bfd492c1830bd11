# Packets, bytes and wake-ups on separate machines

## Question

At the [peak](peak-on-machines.md), a server spends as much time in the kernel and its tunnels as in its own code, and has little margin. Loopback has neither cost.
Which of these gives one region of 12 servers the most margin: fewer bytes (direct routes at the job's rate), fewer packets (frame intervals), or fewer wake-ups (a least turn interval)?
Do the leader transfers for slow links gain anything there? All variants run on the same machines, because machines differ more than commits do.

The second run asks whether the intervals that follow from the first engage by themselves on the full job of one region, and whether other divisors are better.

## Method

Twelve servers and eight generators were eight-core virtual machines with TLS. They ran `control-plane.json` with 400 cells and 667 connections, without its two large scans.
A temporary build switched the variants without a restart. Each ran 7 s at 3.83M requests/s, and then 5 s with 700,000 in flight. A first series was lost, because most generators missed its start time.

## Fixed intervals on busy hosts

The hosts withheld 2.0-2.8 of a server's cores on average, and up to 5.5 from one. That reproduced the failed peak in one region, with 24M keys. Variants are of 45c1d588, in the order of their first run.

| Direct routes | Intervals of clients, peers, turns, ms | Errors at 3.83M/s | Write p50; p99, ms | Sent by a server: MB/s; thousand packets/s | Saturated, million/s |
| --- | --- | --- | --- | --- | --- |
| No | None | 8%, 14% | 392, 478; failed | 179, 159; 12, 13 | 3.23, 3.43 |
| Yes | None | 113 | 246; 1,659 | 119; 31 | 3.41 |
| No | 8, 4, none | 2% | 323; failed | 184; 9 | 3.36 |
| No | None, none, 0.5 | 6% | 299; failed | 174; 13 | 3.67 |
| No, with compressed peer frames | None | None | 186; 761 | 135; 10 | 5.10† |
| **Yes** | **16, 4, 1** | None, 59 | 109, 156; 317, 1,386 | 113, 127; 13, 13 | 5.10, 4.41 |
| Yes | 16, none, none | None | 164; 1,330 | 114; 14 | 3.78 |
| Yes | 20, 8, none; frames of up to 256 KiB wait | 5% | 390; failed | 139; 12 | 3.99 |
| Yes | 16, 4, none | 0.3% | 223; 2,756 | 135; 14 | 3.51 |
| Yes | 20, 8, 2 | None | 166; 718 | 124; 10 | 4.29 |
| Yes | 10, 4, none | None | 203; 1,104 | 125; 14 | 3.82 |
| Yes, without transfers for slow links | 16, 4, none | None | 187; 995 | 124; 12 | 4.25 |

† The steal fell to 1.4 cores in that run.

Steal changed from run to run, so only the large differences count. Fewer packets alone did not end the errors, and fewer bytes did. Compression [is unsafe under TLS](bugs/compressed-size-confirms-guessed-value.md),
and served only as that test. Direct routes save as many bytes, but alone they sent 2.5 times the packets, and the tunnels dropped some. Above a round trip of 20 ms a client takes its node for a remote one, and sends
every 4 ms without a window. That probably explains why [earlier runs](direct-routes.md) found little gain at 667 connections.

## Decision

The three intervals are shares of the typical regional round trip above 3 ms, so a fast network has none. A client uses direct routes once its interval holds eight operations for each node. No setting is new.

The second set of machines had 0.1-0.5 cores of steal, and 150M keys. Variants are of 78f1b917, and alternated.

| Variant | Write p99 at 3.83M/s, ms | Cores of the server process | Saturated, million/s |
| --- | --- | --- | --- |
| No intervals | 115, 105, 241 | 3.43, 3.50, 3.51 | 4.96, 4.90, 4.92 |
| **Intervals from the round trip** | 97, 216, 345 | 3.06, 3.22, 3.17 | 8.03, 7.75, 7.42 |
| Twice those of peers and turns | 132, 128 | 2.92, 3.13 | 7.44, 7.73 |
| Bypass of a node at 1.5 times its share of a client's operations, instead of 2 | 266, 119 | 3.05, 3.12 | 6.27‡, 7.83 |
| Intervals, with the earlier threshold of direct routes | 2.6% failed‡ | 3.46 | 7.44 |

‡ One server had over 3 cores of steal.

On quiet hosts the gain is capacity: **the p99 at the job's rate is no better, and was worse in two of three runs.** The round trip stays near 12 ms there, against 2 ms when idle, while a third of the cores are idle.
A read needs about three of them, and a write four to five. The targets of 80 ms and 9M requests/s are missed. The longer intervals were within the noise, and were not kept.

A node cannot tell distance from a queue. With an emulated round trip of 20 ms in the region, the median write of one caller took 50 ms, against 48 ms at 45c1d588.
With 32 callers and large values it took 83 ms against 67. That is one pair of runs on a busy machine.

A large message takes many turns, and each had a pause. A loop that was idle for eight intervals now skips its next 32 pauses. These are medians of sequential puts of 1 MiB at an emulated round trip of 6 ms, in one run each.
An earlier observation of 105 ms against 33 did not repeat. The effect on a congested network was not measured.

| Through | 14cca3b, ms | With all pauses | Now |
| --- | --- | --- | --- |
| The leader | 11.1 | 14.4 | 12.1 |
| Each follower | 19.9, 20.3 | 20.7, 23.8 | 20.0, 21.0 |

## Slow followers

In the first full peak, four cells committed almost nothing for 15 s. Each had its two followers on machines that answered late. The [append credit](append-credit.md) allows what a link delivers
in four median round trips. It took the longer delay of such a peer for its own queue, and shrank to 256 KiB for each round trip. Leaders then moved to those followers, because their links seemed slow.

`TestCellsWithTwoSlowFollowersKeepTheirRate` delays two followers by 150 ms, at 600 puts/s of 8 KiB. Its load repeats no refused put.

| Variant | Refused in 12 s | Longest write outage, s |
| --- | --- | --- |
| Before | 44% | 1.58 |
| While commits wait for a peer, its delay beyond the median extends the credit | 5.5% | 1.18 |
| Also, no leader moves for a peer that is slow for all nodes | 3.4%; 0.4% after the first 3 s | 0.68 |

The first draft of that test required no refusal at all, which no variant met. The report of a peer takes over a second to show its delay. Adding the whole delay, instead of its excess,
failed two cases of `TestFlowControlUnderOverload`.

The periods after which a backlog moves leaders now last 64 round trips. With all changes, the 75 s of the full job of one region had about 20 changes of leader.
