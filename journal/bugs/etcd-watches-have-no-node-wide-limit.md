# The etcd watches of one reader grew a node without limit

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** 240,000 watches of long keys took 3.3 GiB.

**Cause.** Only each stream had a limit. The watches share one tail, so the budget of the feeds did not count them.

**Fix.** They have a budget with the units, the size and the shares of that of the feeds. It is a separate one, because that belongs to an event loop. Waiting locks and elections count too.

**Cost.** A further watch is refused.

**Test.** `etcdapi.TestWatchesOfPrincipalHaveShareOfNode`.
