# An overload by unary puts expires the leases of connected holders (open)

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

**Not tried.** Renewals would need priority in the links, the loops and the WAL. Alternatively, the leader could exclude an overload from all TTLs, but it does not see the renewals that wait on other nodes, and
sessions would still end in their clients. A lower floor than 12 MiB would fail the bursts of clients that do not retry.

**Test.** `simulation.TestKnownBugOverloadByUnaryPutsExpiresRenewedLeases`. Eight of twelve seeds show the bug, and the test tries up to twenty.
