# `verify` exited 0 after comparing nothing

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** With a prefix outside its pin, it printed 0 ranges and succeeded, although a replica was down.

**Cause.** The intersection of the two was empty.

**Fix.** That is now invalid.

**Cost.** None.

**Tests.** `tests.TestVerifyRejectsPrefixOutsideItsPin`.
