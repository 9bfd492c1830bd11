# `DeleteRange` reported a refusal after it had deleted keys

**Found by** independent testing of the clients at 7bd288b.

**Symptom.** With a later cell unreachable, the call returned `ErrRefused` although three keys were gone.

**Cause.** The client returned the error of the last step. Only the command line converted it.

**Fix.** The conversion to `ErrOutcomeUnknown` is in the client, for every class.

**Cost.** None.

**Tests.** `TestDeleteRangeDeniesNoEffectThatItHad`.
