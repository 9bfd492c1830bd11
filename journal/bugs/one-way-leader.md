# A leader that could only send delayed its replacement

**Symptom.** `TestDirectedLinkFailures/regions` failed on 2 of 200 seeds: the root had a connected majority, but committed nothing
for 5 s.

**Cause.** The old leader could send but not receive. Its followers saw it as down and forgot it, but its next heartbeat made it their
leader again and cancelled their campaigns, until CheckQuorum deposed it seconds later.

**Fix.** A replica without a leader ignores appends and heartbeats from a node that the failure detector shows as down.

**Test.** The same test with `-scenario-seeds 200`, and its limit unchanged.
