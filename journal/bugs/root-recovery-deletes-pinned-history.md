# A recovered root deleted the history of a pin that the survivors held

**Found by** independent testing of recoveries at a30d092.

**Symptom.** The only surviving root replica had been down while a pin was created. The snapshot was still readable after `recover --root`, a repetition of `pin create` failed as expired,
and the cells then collected it.

**Cause.** The recovery took the newest directory of any survivor, but pins only from the source.

**Fix.** Each survivor reports the pins that alone keep some of its history, from its last retention. The entry that starts the epoch adds those that the source lacks and cannot have deleted,
as pins of times. A retention has only names and positions, so they get no expiry and no creator. Parts with different positions or a gap between them become separate pins, because one time
for all keys would be another snapshot. A first version compared only names, and so lost a pin that had replaced another of its name.

**Cost.** A new field of that entry, at `FeatureLevelExtendedState`. A temporary pin that was older than the window returns as a permanent one.

**What remains.** Nodes know no schedules, no pins that their windows still cover, and nothing after a restart. Sending all pins to all nodes, and storing them there, would multiply the messages
of the root by the number of cells in the cuts. A pin with more than 16 parts is lost too.

**Tests.** `TestRecoveredRootKeepsPinThatSurvivorsHold`, `TestLostPinsKeepThePositionOfEachKey` and `TestKnownBugRecoveredRootLosesPinWithinWindow`.
