# Lease renewals used up the disk reserve

## Symptom

Found by independent testing of disk faults at 7bd288b. With 42,000 renewals a second below the reserve, all disks filled
completely, and then reads and deletes failed in every cell.

## Cause

Renewals were exempt from the reserve without any bound, and each adds a version to the history.

## Fix

Once renewals below the reserve have written about a 32nd of it, the node records its free space, and refuses renewals below half
of that, until all of it is free again. A leader that refuses them proposes that time as steps of the clock, so no lease ends for
it, even after a failover. Plain refusal would delete the keys of healthy holders. Keeping no history of renewals was rejected,
because restarts and backups read lease records from it.

## Cost and limits

During the suspension nothing expires in that cell, and sessions of the Go client end, as in an outage. Only the leader's disk
counts. Attachments remain exempt. No format changes.

The leader could end the leases for which it has seen no renewal during the suspension. That was not built: its steps hide real outages from the log, so it would need a second
account of them, and an error there deletes the keys of a live holder. `TestKnownBugRefusedRenewalsDelayOtherExpiries` shows the delay.

## Test

`TestRenewalsLeaveDiskSpaceAndRefusalEndsNoLease`.
