# A declaration of key groups and a split inside them both succeeded (open)

**Found by** the recorded check of the promises at 34894a1, once. The same check had passed at 28f0416.

**Symptom.** A split inside a group began 0.6 s after its declaration, and succeeded. The declaration succeeded 0.9 s later. Transactions of that group then failed as invalid, because it was not declared.

**State.** The cause was not traced, no fix was tried, and no test shows it. `awaitKeyGroups` should have reported the conflict.

**Other observations at that commit,** also untraced:

- In the run with an upgrade, deadlines moved 77 ms later without an outage. At c5dc526, one graceful restart had moved them by 50 ms.
- The reproduction of [the memory of a copy](checkpoint-copy-doubles-memory-of-cell.md) peaked at 2,199 MiB for 1,119 MiB of data, above its limit. Three other runs peaked at 1,551 to 1,749 MiB, and two of c5dc526 at 1,752 and 1,943 MiB.
