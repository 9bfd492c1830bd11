# A lost child that overlapped two cells left both without a source

**Found by** independent testing of recoveries at 5377a333. Release 0.4 fails there too.

**Symptom.** A recovery lost two splits. Its only voter split between them, and was lost too. Both cells stayed `no_source`, although running nodes had all their keys.

**Cause.** The middle child was held back as a donor, because a cell starts within its keys. A donor needs all keys of a cell, so it was never selected, and never became a kept checkpoint.

**Fix.** A lost child is held back only if it has all keys of a later cell. Any other becomes a kept checkpoint, and the command waits for that. Both decisions use `Directory.IsUnusableLostChild`.

**Test.** `TestRecoveryUsesLostChildThatOverlapsTwoCells`.
