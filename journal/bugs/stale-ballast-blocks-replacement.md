# The ballast of abandoned data blocked its replacement

## Symptom

Found by independent testing of disk faults after 692d14e; no release has it. A node with a corrupt identity joined as a new
node but kept its ballast. The copy of its replica filled the disk and started again, indefinitely.

## Cause

After a start, the ballast shrank only once all replicas served, and a replica that awaits its copy does not serve.

## Fix

`Disk.Abandon` releases the ballast. A replica without an intact checkpoint no longer delays the shrinking.

## Cost

Until its copy is installed, a replica has no share of the ballast.

## Test

`node.TestAbandonReleasesBallast`. The second part has no Go test.
