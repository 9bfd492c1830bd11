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
