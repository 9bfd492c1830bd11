# A root recovery gave the name of a pin to a part of another

**Found by** independent testing of recoveries at a9a8a37. c5dc526 has it too.

**Symptom.** The lost pins were `close`, of a cut, and `close#1`. After `recover --root`, a read at `close#1` returned a part of `close`.

**Cause.** A pin with several positions returns as `NAME#1`, `NAME#2` and so on, and the first pin to take a name keeps it.

**Fix.** The node that builds the recovery gives such parts free numbers itself. Apply is unchanged.

**Failed attempts.** Listing undivided pins first kept `close#1`, but still lost the first part of `close`. Renaming every part left an earlier pin `close`, which the lost root had deleted, readable
under that name; independent testing found that at 652bb30. In that case one part now keeps the name.

**Cost.** None.

**Tests.** `state.TestPartsOfLostPinTakeNoNameOfOtherPin` and `state.TestRenumberedLostPinReplacesEarlierPinWithItsName`.
