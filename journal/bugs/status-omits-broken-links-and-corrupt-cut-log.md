# `status` showed neither a broken link between followers nor a corrupt cut log

**Found by** independent testing of network faults, and of feeds and retention, at 7bd288b.

**Symptom.** A cluster that one more fault would stop, or whose old cuts were unreadable, had no warning.

**Cause.** A status held only what leaders and the observer saw, and a root replica with a corrupt file keeps serving.

**Fix.** The health report of a node names the voters of its groups that it does not reach. Two nodes that answer and name each other give a warning. A replica that
runs on corrupt or unreadable files gives the node warning `damaged_files`.

**Cost and limits.** One pass over a node's groups for each report. Nodes of earlier releases report neither condition.

**Tests.** `TestStatusNamesBrokenLinkBetweenFollowers`, `TestStatusNamesCorruptCutLogUntilItsRepair`.
