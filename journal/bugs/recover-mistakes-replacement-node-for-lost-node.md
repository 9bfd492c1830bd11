# `recover` mistook a replacement node for the lost one

**Found by.** Independent testing of recoveries at 7267161.

**Symptom.** After a restart of all nodes but one root voter, with two empty disks, every `recover` exited 5, because a lost node had supposedly just started. 7437957 recovers.

**Cause.** The check compared names. A replacement has the name of the silent node, and keeps querying its peers while a root replica is down, as a starting node does.

**Fix.** A node that has answered a survey is not silent, whatever its name.

**Cost.** None.

**Test.** `TestOnlyStartOfSilentNodeFailsPendingRecovery`.
