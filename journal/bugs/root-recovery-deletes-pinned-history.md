# A recovered root deleted the history of a pin that the survivors held

**Found by** independent testing of recoveries at a30d092.

**Symptom.** The only surviving root replica had been down while a pin was created. The snapshot was still readable after `recover --root`, a repetition of `pin create` failed as expired,
and the cells then collected it.

**Cause.** The recovery took the newest directory of any survivor, but pins only from the source.

**Fix.** Each survivor reports the pins that alone keep some of its history, from its last retention. The entry that starts the epoch adds those that the source lacks and cannot have deleted,
as pins of times. A retention has only names and positions, so they get no expiry and no creator. Parts with different positions or a gap between them become separate pins, because one time
for all keys would be another snapshot. A first version compared only names, and so lost a pin that had replaced another of its name.

**Cost.** A new field of that entry, at `FeatureLevelExtendedState`. A temporary pin that was older than the window returns as a permanent one.

**What remains.** Nodes know no schedules, no pins that their windows still cover, and nothing after a restart. A pin with more than 16 parts is lost too, and so is a pin of the latest cut whose entry the source
[does not know to be committed](root-recovery-drops-uncommitted-pins.md).

**Failed attempt.** Every node received all pins, and reported all of them. In the simulation, with four cells:

| Before the recovery | After it |
| --- | --- |
| A pin of the latest cut, 1.5 s old | Four pins `audit#1` to `audit#4`, and none named `audit` |
| The temporary pin of a scan | Four pins without an expiry, which keep their history until an operator deletes them |
| A daily schedule | No schedule, and its next pin without an expiry |
| A pin that was acknowledged just before the loss | Still lost (`TestRecoveryOfRootReportsLostPinWithinWindow`) |

A new format of the retention, with expiries, cuts and schedules, and stored on every node, could repair the first three rows. It was not built, and would multiply the messages of the root by the number of cells
in the cuts. The last row is the [loss of a majority](recovery-loses-writes-of-reported-interval.md): no survivor can tell that execution from one without the pin. It could be closed only by acknowledging a pin once
every root replica has it, so that one stopped replica would fail every `pin create`.

**Tests.** `TestRecoveredRootKeepsPinThatSurvivorsHold`, `TestLostPinsKeepThePositionOfEachKey` and `TestRecoveryOfRootReportsLostPinWithinWindow`.
