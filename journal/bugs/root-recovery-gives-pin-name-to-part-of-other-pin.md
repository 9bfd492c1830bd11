# A root recovery gave the name of a pin to a part of another

**Found by** independent testing of recoveries at a9a8a37. c5dc526 has it too.

**Symptom.** The lost pins were `close`, of a cut, and `close#1`. After `recover --root`, a read at `close#1` returned a part of `close`.

**Cause.** A pin with several positions returns as `NAME#1`, `NAME#2` and so on, and the first pin to take a name keeps it.

**Fix.** The recovery lists undivided pins first. Apply is unchanged.

**Cost.** None.

**What remains.** The part whose name is taken does not return, like the other [pins that a recovery loses](../../docs/recovery.md#lost-pins). Another suffix would change apply.

**Test.** `state.TestPartOfLostPinTakesNoNameOfOtherLostPin`.
