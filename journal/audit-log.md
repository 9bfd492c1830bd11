# The audit log

Nothing recorded who had changed a rule, a grant or a pin. [Security](../docs/security.md#audit-log) describes the result.

## What a record is

| Option | Result |
| --- | --- |
| The receiving node writes a key after the change | A crash between the two loses the record, and a rule decides its retention. |
| The root records each request | The root deduplicates a node's retries, but a client that repeats after an unknown outcome has a new request ID, and gets a second record. |
| The root records the difference between its states | Chosen. A repetition has no difference, and the previous settings come with it. |

Two mistakes were caught by tests. The pins of tenants had no record, because the root stores them under another name than the request has. The entry that recovers the root has no time, so its
record was dated before the outage; the next entry with a time now dates it.

A split commits in its cell, without the root. Asking the root first would end that, and telling it afterwards loses the record in a crash. The split or merge therefore stores its author in the cell's log,
and the root writes the record when the cell's report changes the directory.

## The bound of release 0.4

| Option | Result |
| --- | --- |
| Drop the oldest record | Any tenant can erase the whole log. |
| Drop from the principal that has the most | A tenant can still erase half of the administrator's records. |
| Refuse changes at the bound | A tenant could not revoke a grant, and a program that pins every minute would stop. |
| Drop the author's own oldest records, of its largest kind | Built first. 1 MiB of changes, which fit in two requests, erased all of a tenant's earlier ones of that kind. |
| Drop the author's newest records | A program that pins every minute would have no recent record. |
| Keep the newer half of that kind, and drop from the end of the busiest day of the rest | Chosen. A flood displaces itself. A change within it can still be dropped, which no bounded log can prevent without refusing changes. That leaves a count, and the lines in the nodes' logs. |

The log is part of the root's state, so checkpoints and recoveries need no new path. The field is absent below its feature level, and the format version stays 1.
The price is that each checkpoint, every 20 s, encodes all of it on a worker.

| `BenchmarkFullAuditLog`: one administrator and eight tenants at their bounds, on a busy machine | Result |
| --- | --- |
| Encoded state | 9.7 MB, in 56 ms |
| Adding a record | 0.32 ms; 0.14 ms when the oldest was dropped |
| A page of 1,000 records | 0.66 ms |

`cutline audit` printed 1,000 records in 0.23 s from each of three regions.

## Refusing a flood before it is proposed

The leader of the root could refuse a change that would drop a record, without a new feature level. These variants were compared by reasoning, and none was built.

| Refuse a change that would drop | Result |
| --- | --- |
| Any record, or any but those of pins | Nothing frees a share for 400 days. An administrator stops after 26,000 changes, fewer than one grant for each of 40,000 services. Eight tenants at their shares leave each new one 50 changes. |
| The same, but never a revocation | A flood of revocations still drops the record. |
| A record of the last day | The principal finishes its flood a day later. Beside eight full tenants, a new one gets about 25 changes a day. |

## Records outside the state

Each variant above fails because a size must bound the state. From `FeatureLevelCorrectedApply` on, the apply moves the records into a segment at
1 MiB, and the next checkpoint lists that as a file after those of the cut log. The seal is part of the apply, so all replicas write equal files, and
one can replace the corrupt file of another. Copies and recoveries of the root carry the files like any others.

A rate then bounds the disk space of a tenant. Its burst of 16 MiB exceeds the records of all grants that its quota permits. The check runs in the
apply, after the look-up of a stored result, so a retry of an applied change is never refused. Deletions and lowered grants are exempt: each undoes
an earlier change, so they cannot form a flood of their own. Administrators of all keys have no rate, because they can fill the disks anyway.

## Which changes have no record

A record describes an effect, also on another rule, such as a raised retention. A grant that the administrator of a prefix has set has `from_prefix_admin=true`. A request that fails or changes nothing has none, so a retried change has exactly one. The principal is empty without TLS, and for a change that the cluster
makes itself. Temporary pins, the pins that a schedule creates, expiries, moves, and the splits and merges without a principal have no records. Nor has `cutline certs`, which changes only files.

Until all nodes run 0.5, the log keeps 4 MiB for each administrator of all keys and at most 1 MiB for any other principal, and drops that principal's records beyond it.
`audit` prints a `gap` line with their count. Each root replica also logs every record that it applies as `administrative change`.
A backup does not contain the log. A [recovery of the root](../docs/recovery.md) keeps the records that its source had, names the last one, and continues with higher numbers than any that were lost.
If a file of records is damaged on the only voter of the root, as on that source, `audit` prints a `gap` line with a count of 0 in place of that file, which holds about 1 MiB.
