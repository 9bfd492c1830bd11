# An original directory never took its name back after a rolling restart on empty ones

**Found by** independent testing of disks at 0.5 before its release, in every run. Release 0.4 has it too.

**Symptom.** All root replicas had moved to new directories. The first node that was changed back ran, rejected every handshake, and refused clients. Its cells stayed degraded. No data was lost.

**Cause.** Its saved directory named only retired root replicas, so it could not learn that it was retired itself. Peers push their directory to a silent node, but they monitored only its successor.

**Fix.** A push to a silent peer also goes to the retired nodes with its address. The returned disk then requests its reinstatement as usual.

**Cost.** While a node is down, each peer that monitors it dials once more for each predecessor, at most every 3 s.

**Test.** `simulation.TestOriginalDisksReturnOneAtATimeAfterReplacementOfAllRootReplicas`. On real processes, with one region and with three, each node had its name back and all cells were healthy within 7 s.
