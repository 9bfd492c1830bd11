# A delayed `node confirm-stopped` confirmed a later replacement

**Found by** independent review of revocations, and then reproduced with a proxy that sends the request again.

**Symptom.** A node was replaced, confirmed as stopped, and replaced again. A late copy of the request then confirmed the second replacement, so a revocation could succeed while that node ran.

**Cause.** The request held only the name.

**Fix.** The root records the directory version at which a stop became unconfirmed, and the request omits stops above its `directory_version`. The client obtains that from a first request with version 0, which confirms nothing.

| Rejected option | Reason |
| --- | --- |
| A change ID | An attempt that has timed out has never been applied, and the repeated command has another ID. |
| The version of `status` or of the settings | That of one node can be stale, and a cluster that awaits its restore refuses the settings. |

**Cost.** The command makes two root changes. The directory and the change gain an optional field.

**Test.** `state.TestDelayedConfirmationOmitsLaterReplacement`.
