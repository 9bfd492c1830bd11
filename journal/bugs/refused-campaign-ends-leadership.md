# A refused Campaign deposed its leader

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** A leader repeated `Campaign` with a longer value at the quota. It got `ErrNoSpace` and lost its key, so two clients led.

**Cause.** `concurrency.Election.Campaign` resigns after a failed `Proclaim`, with the context of the call. Only the cleanup with the context of the client was disabled.

**Fix.** An acquisition runs on a KV that refuses every delete. Only `withdrawWaiter` deletes, and a refusal that has written nothing skips that too.

**Cost.** None.

**Test.** `etcdapi.TestRefusedCampaignKeepsItsKey`.
