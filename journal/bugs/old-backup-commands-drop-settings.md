# The backup commands of earlier releases silently dropped data

**Found by.** A review of the documents at a6f3282a.

**Symptom.** The backup of 0.3 exited 0 without the names of namespaces, and without the voters, replica counts, quotas and cross-cell declarations of rules. A program with the Go client of 0.1 or 0.2 and another version of gRPC lost TTLs and leases.

**Cause.** Those clients name no release, and 0.3 sends the same headers as 0.4.

**Fix.** A node records which of the calls of a backup each connection has made. 0.4 also lists the namespaces, and later clients set `knows_all_settings`. `ListBoundaries`, which precedes the rows, refuses the sequence of 0.3 if its range has such a setting, and that of 0.1 or 0.2 with any version of gRPC.

**Rejected.** Requiring a declaration: it would also refuse the complete backups of 0.4.

**Cost.** Another gRPC client that calls `GetSettings`, `ListAccess` and `ListBoundaries` must set that field. A backup is not recognized if it changes its connection between those calls, or shares one with a later client behind a proxy.

**Tests.** `tests.TestBackupThatWouldOmitSettingsIsRefused`, `TestBackupOfOutdatedGoClientIsRefusedWithAnyGRPCVersion`.
