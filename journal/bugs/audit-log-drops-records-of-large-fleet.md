# The audit log dropped records, in ordinary use and in a flood

**Found by.** A review of the manual at a6f3282a.

**Symptom.** One grant for each of 40,000 services exceeded the 4 MiB of an administrator, and `audit` showed a gap. A principal could also
drop the record of one of its changes by flooding the log before and after it.

**Cause.** The records were part of the root's state, which each replica keeps in memory and copies whole, so their size had to be bounded.

**Fix.** At 1 MiB the state seals its records into a segment, which becomes a file of the root's checkpoint. Nothing is dropped for 400 days.
A rate bounds the administrator of a prefix, and exempts deletions and revocations. [The design](../audit-log.md#records-outside-the-state) has the details.

The test of a flood also showed that lowering 1,000 long grants took 1.4 s, because the loop of the root compared each with all grants of its
principal. It now searches them.

**Cost.** A new kind of file in the checkpoint of the root, and a field in its state, both under `FeatureLevelCorrectedApply`. A tenant beyond
its rate is refused. One that uses all of it adds about 1.6 GB of records in 400 days, and more with their deletions. A read with a rare filter
scans the files, 16 MiB for each call to the root.

**Test.** `TestAuditLogKeepsGrantsOfLargeFleet`, `TestAuditFindsChangeWithinFlood`, `TestFloodDisplacesAuditRecordOnlyInEarlierRelease` and
`TestAuditBudgetRefusesOnlyAdditions`.
