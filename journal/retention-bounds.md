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

Pins are the other way to keep history. They already name their creator, so the root compares the current grants of the creator and the deleter. A creator without a grant counts as the widest.
