# Slow scans failed the other scans and the watch of their client

**Found by.** Independent testing of overload at e8e6f35.

**Symptom.** Of 256 scans with slow consumers, up to 105 failed after 10 s, and so did a healthy watch of the same client. 7437957 completes them.

**Cause.** The running scans kept the share of the connection, which scans and watches had in common.

**Fix.** Feeds and watches have their own account. Refused scans [wait for the other scans of their client](unread-scans-fail-backup-of-another-client.md). In one run, no call failed.

**Cost.** The bound on the unsent responses of a node is 256 MiB higher.

**Test.** `TestUnreadScansRefuseNoWatchOfTheirConnection`.
