# A prefix quota counted the history of etcd namespaces

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** Under a quota of 5 MiB, the 104th overwrite of one key of 50 KB failed, and so did all later puts of the prefix.

**Cause.** That history is ordinary rows, and every etcd put counted as growth.

**Fix.** The table counts the slots of replaced versions, events and deletions separately, and a quota omits them. The quota of the namespace bounds them. A put that only replaces a value passes a full quota.

Subtracting the size in the state row would leave an error of up to a sixteenth of the history, which can exceed the quota.

**Cost.** Each write of a row tests the first byte of its key. A node without memory still refuses all etcd puts, because their history takes memory.

**Test.** `cell.TestHistoryOfNamespaceCountsAgainstNoPrefixQuota`.
