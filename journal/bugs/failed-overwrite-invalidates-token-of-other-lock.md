# The loss or failed overwrite of one lock invalidated the other tokens of its lease

**Found by** independent testing of locks at 8663d7a.

**Symptom.** A lease had two locks. After an overwrite of the second had timed out, the token of the first was refused. A takeover invalidated both tokens.

**Cause.** A lease recorded one loss and one last acquisition for all its locks.

**Fix.** The [record of the acquisition](owner-key-verifies-token-of-lost-lock.md) decides, and the lease only caches verifications. A takeover marks the key in its cell, empties that cache, makes
earlier lease checks stale, and then frees the key. The other tokens are verified again. An epoch in the lease discards a verification that a takeover has overtaken.

**Cost.** After a takeover, the next write with each other token takes two more commits. Taking a first lock whose record has verified a token fences its holder twice.

**Tests.** `TestLossOfLockKeepsOtherTokenValid`, `TestInterruptedOverwriteKeepsAllTokensValid`, `TestTakeoverDiscardsConcurrentVerification`.
