# Unread scans failed the backup of another client

**Found by.** Independent testing of overload at e8e6f35.

**Symptom.** Beside 150 unread scans, a backup over a link of 2 MiB/s exited 5 after 12 s. 7437957 completes it.

**Cause.** The unread scans left each other connection a share of one page. The node refused the other streams of the backup, and the client counted that as no progress.

**Fix.** After that refusal, the progress of any scan of the client extends the timeout. The message names the actual share.

**Cost.** None. Earlier clients still time out there.

**Test.** `TestRefusedScanWaitsWhileAnotherScanProgresses`.
