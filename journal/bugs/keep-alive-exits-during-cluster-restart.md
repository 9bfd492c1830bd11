# `lease keep-alive` exited during a restart of the cluster

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** After 30 s of downtime the cell still had a lease of 10 s, but the command had exited 5, so the lease expired.

**Cause.** The command gave up after the TTL plus its timeout, although a TTL does not run during an outage.

**Fix.** After its first renewal, the command retries until the lease has ended, and reports each outage once on standard error. A `Session` still
ends after one TTL without an answer: it cannot tell an outage from its own partition, and its holder must stop.

**Cost.** The command no longer exits when its cluster is gone for good.

**Test.** `TestKeepAliveOutlastsOutage`.
