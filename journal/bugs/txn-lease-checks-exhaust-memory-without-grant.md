# Repeated fields exhausted the memory of a node before any access check

**Found by.** Independent testing of access control and extreme input at 7bd288b.

**Symptom.** One `Txn` with 16 million empty `lease_checks` took 1,786 MiB. Mirror regions and lease IDs behaved alike.

**Cause.** The codec counted the elements of a fixed list of fields.

**Fix.** It walks the descriptor of every request, etcd's too, and counts all repeated fields, packed or not, at any depth. A transaction
inside an operation is counted in the same way. The open gRPC connections of a principal without a grant may send 64 MiB in total; the one
that exceeds that is closed.

**Cost.** One more pass over each request above 64 KiB.

**Tests.** `grpcapi.TestEveryRepeatedFieldIsBoundedBeforeDecoding`, `grpcapi.TestInputWithoutGrantIsBounded`. [Incomplete messages](incomplete-messages-exhaust-node-memory.md)
have their own budget.
