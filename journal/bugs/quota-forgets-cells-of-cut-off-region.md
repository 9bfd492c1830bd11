# A quota forgot the cells of a cut-off region

**Found by.** Independent testing of placement at a6f3282a.

**Symptom.** After a minute of partition, `rule list` showed no usage for the cut-off cells, and the prefix accepted a whole quota more.

**Cause.** The ledger dropped a size 60 s after its last report, although the directory still had the cell.

**Fix.** A size counts for as long as the directory has its cell. An accountant also answers whether its total is current, stale or partial, after the fields
that release 0.4 reads. Nodes take the highest of the best answers, and a partial one never lowers their measurement.

**Cost.** While a cell has never reported to any accountant, `rule list` omits the usage, and deletes in the other cells free no quota on nodes that have
measured more.

**Test.** `TestQuotaKeepsSizeOfUnreachableCell`.
