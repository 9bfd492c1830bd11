# A replica copy started again after a restart of either node

**Found by** the audit of the project's history at 7bd288b.

**Symptom.** A copy of a long history lost all its progress with each restart or failed call.

**Cause.** Each attempt had a new directory, a failure removed it, and so did a start.

**Fix.** After a failure of the source, the receiver keeps the directory. A start keeps it too, reads and syncs its files, and removes it once the replica has had a leader and needed no copy
for 3 s. The next attempt keeps each file whose number, size and checksum are in the new manifest. It also continues one incomplete file, and copies that again if its checksum then differs.
Replicas write different files, so the receiver waits for the same source: as long as the copy has taken, and at most a minute. `cell-waits-for-dead-copy-source.md` shortens that wait.

**Failed attempt.** Keeping only complete files saved nothing in the test, where one merged file was most of the checkpoint.

**Cost.** If the source never returns, the repair starts up to a minute later. A learner that is silent for 10 s is still removed, with its files.

**Power loss.** At first nothing synced the incomplete file, and a power loss of the receiver left no byte in 11 of 40 seeds. The receiver now syncs it every 4 MiB, and resumes at the last such
offset that further bytes follow. All 40 seeds pass. The cost of those syncs was not measured; the writeback of their data has already been started.

**Tests.** `TestImportResumesBeforeUnsyncedPartOfFile`, `TestInterruptedCopyResumes`, `TestOpenImportKeepsOnlyFilesOfManifest` and `TestImportResumesInsideFile`.
The first fails for a power loss of the source if the directory or the wait is left out, and for a kill or power loss of the receiver if a start removes the directory.
