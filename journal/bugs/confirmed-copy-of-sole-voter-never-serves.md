# A confirmed copy of the only voter of a recovered group never served

**Found by** independent testing of recoveries at ae64f4ee. The [fix for confirmed copies](confirmed-copy-gives-cuts-second-meaning.md) had caused it, so no release has it.

**Symptom.** The root and a cell were recovered on one node, which was then copied. With `CONFIRM_COPY` the copy served nothing, and `recover` stayed at `starting`.

**Cause.** A group with one voter at the start of an epoch counted as a recovery in progress, so that the copy would not recover its own new epoch again. That included an epoch which had started before the copy.

**Fix.** A replica reports whether its epoch has started on this copy, as its admission already knew. Otherwise the group is recovered like any other on confirmed copies.

**Cost.** One field in the survey.

**Test.** `TestConfirmedCopyOfOnlyVoterIsRecovered`.
