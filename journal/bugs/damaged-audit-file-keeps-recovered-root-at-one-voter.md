# A damaged audit file kept a recovered root at one voter

**Found by.** Independent testing of [the files of the audit log](audit-log-drops-records-of-large-fleet.md).

**Symptom.** After `recover --root` from a source with one damaged byte in an audit file, no new replica could copy the checkpoint. The root stayed at one
voter, and refused grants, rules and pins.

**Cause.** A copy needs every file, and only an intact copy of a peer repaired an audit file. Unlike a file of cuts, it stays for 400 days.

**Fix.** A sole voter whose checkpoint is reported as corrupt verifies its audit files in its next checkpoint. It rewrites each corrupt one with the same bytes, a valid
checksum and a flag in its description. Reads skip such a file and report a gap. A root with further voters still repairs the file from a peer.

**Cost.** `audit` lists no record of that file, which holds about 1 MiB. That checkpoint reads all audit files. The flag extends the description of a file. A root that
stays at one voter reports the corruption until its node restarts.

**Test.** `TestRecoveredRootWithDamagedAuditFileGetsVoters`.
