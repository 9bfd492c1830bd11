# Lower bounds of retention

**Problem.** `policy/` kept 720 h. The administrator of `policy/acme/` set 2 s for its prefix and deleted that rule 8 s later. Its history was gone, and nothing showed why.

| Option | Result |
| --- | --- |
| A separate `--min-retention` | The default stays unsafe. |
| Refuse every reduction by a prefix administrator | It could not undo its own mistake, and a short rule that it adds before the wider one would stay. |
| Resolve each key to the maximum of its rules | No administrator could make an exception for a cache. |
| **Each rule records the width of the grant behind each setting** | Chosen. |

A change that would go below a bound is refused, and a wider change raises the narrower settings below it. The stored rules thus always meet their bounds, and floors, lists and
backups read them as before. Applying the bounds when a rule is read would have kept a tenant's own value, but each of those readers would need them.

The width is that of the grant at the time of the change, so a bound outlives the grant of its author. Rules of earlier releases do not say who set their retention, and count as the widest.
The default window is a bound too, because an operator may have chosen it for the audit trail.

Pins are the other way to keep history. The first design compared the current grants of the creator and the deleter, and counted a principal without a grant as the widest.
A tenant could bypass that in two ways: it granted its own prefix to a creator that had lost its grant, or it revoked a delegate while that one's deletion was on its way to the root.
Each pin and schedule now records the width at its creation, as a rule does, and the root checks the grant of the deleter again.

## The exact rules of bounds and of disk pressure

| The narrower administrator | Result |
| --- | --- |
| Sets a retention at or above the bound, in any rule of its prefix | It applies. That administrator can return to the bound later. |
| Sets a shorter one, or removes the retention or the rule that the wider one has set | `PERMISSION_DENIED`, with the reason `RETENTION_BOUND` |
| Restores rules with a shorter one | The restore omits that retention, and reports it. |
| Has a shorter one when the wider administrator sets its own | The shorter one is raised to the bound. |
| Deletes a pin or a schedule whose creator was a wider administrator at its creation | `PERMISSION_DENIED` |

| Free space of a node | What happens |
| --- | --- |
| Less than three times its `--disk-reserve` | It frees expired versions earlier, at the cost of more writes. The cells that free most for each byte written are first. |
| Less than twice the reserve | `CutlineDiskLow` fires. Its replicas, also that of the root, move to nodes of its region that have space, never two of a cell into one zone. |
| Less than the reserve | `CutlineWritesRefused` fires, and the cells that it leads, or that have no majority without it, refuse puts and increments. |
| Less than a quarter of the reserve | Its followers accept no entries while their cells have a majority with space without them. They catch up once there is space. If deletes have made a cell smaller meanwhile, its follower continues down to 1/16 of the reserve. A follower that replaces abandoned data of the same node continues while the WAL has space. |

Where writes matter more than history, start nodes with `--shrink-retention`. While such a node has less than twice its reserve free,
or would reach the reserve within 2 minutes, the default window of the **whole cluster** shrinks by a quarter every 10 s, to no less
than 5 minutes. Afterwards it grows back as time passes, but collected history does not return. `status` shows the window and names
the node. Windows that a rule sets, including `rule set "" --retention D`, and pins are never shortened.
