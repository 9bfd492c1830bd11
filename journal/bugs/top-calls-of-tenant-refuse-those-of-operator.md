# The `top` calls of a tenant could refuse those of the operator

**Found by.** A lead of the independent testing of access control at a6f3282a.

**Symptom.** While a node is silent, each query takes 2 s. Eight calls of one tenant then held all queries of a node. Only the unit test has shown it.

**Cause.** The limit of eight had no shares.

**Fix.** A principal without `read` on all keys has at most two queries in progress on a node, and all such principals together four.

**Cost.** Further calls of tenants are `OVERLOADED`.

**Test.** `TestQueriesOfTenantsLeaveCapacityToOthers`.
