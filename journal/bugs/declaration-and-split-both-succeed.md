# A declaration of key groups and a split inside them both succeeded

**Found by** the recorded check of the promises at 34894a1, once. The same check had passed at 28f0416.

**Symptom.** A split inside a group began 0.6 s after its declaration, and succeeded. The declaration succeeded 0.9 s later. Transactions of that group then failed as invalid, because it was not declared.

**Cause.** The root answered a change with its current directory. After a lost response, the retry got a later one, in which the recorded split had withdrawn the
depth. The node checked the boundaries against that depth, found no conflict, and printed depth 0. Any later change of the rule showed in the result too.

**Fix.** The root stores the resulting rule with the result of the change, and the node checks the depth that it requested. Checking that depth alone would have
left the printed rule wrong. A deletion no longer fails for the depth of a rule that was recreated meanwhile.

**The other changes of the root.**

| Change | Result of a retry |
| --- | --- |
| Pins and schedules | The stored pin or error. |
| Grants, decommissions, retirements | The stored error. The directory version is only waited for, and a later one includes the change. |
| Namespaces | The stored error. A creation describes the namespace with its ID as it is at the response, and its outcome is unknown if that is gone. |
| Joins, memberships, splits, feature levels, losses, steps of a restore | Idempotent. A joining node needs the current directory. |
| Recovery of cells | Idempotent. Its report comes from the plan, and not from the directory. |
| Renewal of a temporary pin, order of regions, shrinking of the window | Applied again, as a later request would be. |

**Tests.** `TestRetriedDeclarationRacesWithSplit`, `TestRetriedRuleChangeReturnsItsOwnResult`.

**Other observations at that commit,** of which the first is [fixed](../commit-timing.md):

- In the run with an upgrade, deadlines moved 77 ms later without an outage. At c5dc526, one graceful restart had moved them by 50 ms.
- The reproduction of [the memory of a copy](checkpoint-copy-doubles-memory-of-cell.md) peaked at 2,199 MiB for 1,119 MiB of data, above its limit. Three other runs peaked at 1,551 to 1,749 MiB, and two of c5dc526 at 1,752 and 1,943 MiB.
