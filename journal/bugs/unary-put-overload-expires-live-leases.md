# An overload by unary puts expires the leases of connected holders (partly fixed)

**Found by** independent testing of the etcd API at c5dc526. a30d092 has it too.

**Symptom.** Three nodes share one CPU, and get 30,000 concurrent etcd puts of 2 KiB. All 40 sessions and keep-alives with a TTL of 5 s expired. None did with 1,000 writers, with 60,000 writers of the Go client,
or with one CPU for each node. No lease expired before its TTL in the traces of the simulation that were read.

**Cause.** The gateway refuses renewals with the puts, in `checkQueueDelay` and as `errLinkBacklogged`, and the TTL runs meanwhile. That is only a part. Each node admits 12 MiB of unary writes whatever their
delay, and an admitted renewal waits behind them in the same links, loops and WAL. In a trace, admitted renewals took 1.2 to 3.4 s during the first 5 s of the load, against 1 ms before it.
That reaches the timeouts of a proposal (1.5 s), of a forwarded attempt (2 s) and of the attempts of the clients, so holders also give up renewals that take effect.

**Failed attempt.** Each node had a reserve of 4,096 renewals in progress. They passed the admission, and on a congested node a link without credit. That removed nearly all refusals, but not the expiries:

| Leases of 40 that expired | With the reserve | Without |
| --- | --- | --- |
| Real processes, TTL of 5 s | 31, 33 | 40 |
| Real processes, TTL of 10 s | 20, 6 | 12, 15 |
| Simulation, mean of 12 seeds | 14 | 13 |

**Fix.** The 12 MiB now wait before the admission, in a queue for each cell and principal, and the write path holds only 300 ms of them. Renewals pass that queue, and need no priority in the links, the loops or the WAL.
A burst below 12 MiB is still not refused for its size.

| Figure | Without deferral | With it |
| --- | --- | --- |
| Simulation, 6 seeds: expired leases of 40 | 0, 0, 0, 4, 12, 26 | 0 in each |
| Longest attempt of a renewal, s | 2.9 to 3.0, its timeout | 0.34 to 0.68 |
| Puts that succeeded | 452 to 1,637 | 3,890 to 4,215 |
| Three real nodes on one CPU, 30,000 unary writers: expired leases of 40 | 13 | 3 |
| Puts that succeeded in 15 s | 7,424 | 96,597 |
| The same with the holders inside the generator: expired leases | 14, 11 | 26, 26 |
| Longest renewal, s | 19, 15 | 5.8, 7.6 |

The real runs shared a busy machine. Those of the last two rows did not await the last renewals, and so may count too few expiries. One more run with deferral, on a saturated machine, lost 27 leases.

**Second failed attempt.** Beside the deferral, renewals of a saturated node got a reserve of 64 KiB on a link without credit. Real nodes lost 26, 0 and 0 leases, against 27 and 3 without it, but the longest renewal
took 12 to 15 s instead of 6 to 9 s. The runs vary too much to show a gain, so it was not kept.

**Still open.** On those real nodes, most failed renewals were refused as `errLinkBacklogged`. Writes from other regions, and streams on nodes of 8 or more cores, still enter the write path up to 12 MiB.
On simulated nodes that process 2 MiB/s, the longest renewal beside streams took 2.7 and 3.0 s with the limits of 8 cores, and 0.5 and 0.6 s with those of 4.
`TestKnownBugOverloadOfSlowNodeDelaysRenewalsBeyondTTL` shows that case, and the unary one.

**Tests.** `simulation.TestOverloadByUnaryPutsExpiresNoRenewedLease` and `TestDeferredUnaryPutsSucceedOrAreRefusedWithinTheirTimeouts`.
