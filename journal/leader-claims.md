# Forwarded reads in two round trips

## Problem

In a region of twelve nodes, three quarters of the reads arrive at a node without a replica. Each took three round trips in sequence: from the client to that
node, from there to the leader, and from the leader to a follower.

## Options

| Option | Verdict |
| --- | --- |
| Leader leases | Rejected, because linearizability would depend on clocks (I2). |
| A follower supplies the value, while the gateway samples the terms | Unsafe. The follower may not have applied a write that the other two voters have committed. |
| The leader supplies the value, while the gateway samples the terms of the other voters | Chosen. `multiraft/leader_claims.go` has the safety argument. |

The leader returns a *claim* with the value: its term, and the generation of its applied membership. A voter's reply has the same two numbers, and the number of voters if it
is one of them. The gateway's directory therefore only selects whom to ask, and an outdated one cannot confirm a read. Any mismatch, a joint membership or a late reply
repeats the read with a quorum round by the leader.

The gateway asks all other voters, and not just one, so that a paused follower delays nothing. The queries share the messages of the loop's own read probes.

## Measurements

The machines are those of [large-regions.md](large-regions.md). A temporary build switched claims off in a running cluster. Each figure is one run.

| Load | Figure | Quorum round by the leader | Claims |
| --- | --- | --- | --- |
| 20,000 requests/s, round trips of 2.6 ms (ffe3395) | Median read, ms | 13.4 | 9.7 |
| | Packets/s that a server sends | 9,900 | 12,300 |
| 300,000 in flight (aad9456) | Million requests/s | 3.84 | 4.30 |
| | Median read; median write, ms | 70; 84 | 59; 95 |
| 700,000 in flight (70457eb) | Million requests/s | 6.42 | 5.56, 6.11 |

Claims help while round trips limit the rate. They gain nothing, and may cost some throughput, once the processors of the slowest server limit it. A value that arrives before
the terms is copied, and was at first also decoded twice; ffe3395 removed that.

## Tests

The scripts in `multiraft/testdata/reads` cover each condition. The simulation stalls only the consensus loops of a leader, so that it keeps making claims after it is
deposed, also after a move and after a split. The deliberate fault `accept_claim_of_deposed_leader` is caught by a scenario and by the random runs. Removing the comparison of generations makes
`TestHistoryOfForwardedReadsWithRemovedVoter` report a stale read. That fault needs five nodes for a cell of three replicas, so each random run adds two at its end.
