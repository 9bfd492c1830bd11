# A recovered root acknowledged pins and rules from one disk

**Found by.** Independent testing of recovery at a6f3282a.

**Symptom.** After `recover --root` on the last node, `pin create` and `rule set` succeeded. Both were gone after the loss of that disk.

**Cause.** `AllowsSoleVoter` covered every proposal of the root.

**Fix.** The root refuses the changes of `State.NeedsDurableRoot` while it has one voter, both when it prepares and when it proposes them. Joins, memberships,
recoveries, revocations and temporary pins pass. So do cuts, because the backup of the only copy needs them.

**Cost.** Pins, schedules, rules, grants and namespaces cannot be changed until a second zone has a copy of the root.

**Test.** `TestRecoveredRootAcknowledgesNoChangeFromOneDisk`.
