# Transient read errors made intact nodes abandon their data

## Symptom

Found by independent testing of disk faults after 692d14e; no release has it. Two of three nodes restarted while their devices
failed reads for 2 s. Both replaced their intact identities, and the majority was lost. Without restarts, one scan closed every
replica of its cell.

## Cause

A read error that lasted 200 ms counted as corruption if a probe file could be written and read. The page cache answered the probe.

## Fix

No read error counts as corruption; only bytes that were read and fail a check do. A direct read of the probe and a longer
delay were rejected: a fault can affect part of a device, on several nodes, for any time, and `Disk.Abandon` is irreversible.

## Cost

[A block that stays unreadable](unreadable-block-is-never-repaired.md) needs an operator, as in 7bd288b.

## Test

`node.TestReadErrorsKeepIdentity` and `volume.TestReadErrorIsNeverCorruption`.
