# Read errors on the root's leader stopped all collection

## Symptom

Found by independent testing of disk faults at 7bd288b. While all reads of the root's leader failed, no floor rose, and nothing
was logged.

## Cause

Only the leader looks up the cut for the next floor, and it discarded the error.

## Fix

The leader logs the error and transfers the leadership to a voter that is ready. It does not take the role back for a minute.

## Cost and limits

One change of the root's leader, also after a transient error. `status` has no warning for it.

## Test

`TestReadErrorsOfRootLeaderDoNotStopCollection`.
