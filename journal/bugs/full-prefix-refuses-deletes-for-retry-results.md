# A full prefix refused deletes because of its retry results

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** At a quota, deletes and replacing writes failed once the cell held 16 MiB of retry results, although its nodes had ample memory.

**Cause.** `checkGrowth` returned the error of a quota like that of a full node, and `checkSpace` then applied the limit that protects a node without memory.

**Fix.** `checkGrowth` covers only the space of nodes. A quota refuses only the writes that add data. That also frees lease revocations, and deletes and purges
of etcd namespaces.

**Cost.** None.

**Test.** `TestFullPrefixAcceptsWritesThatAddNoData`.
