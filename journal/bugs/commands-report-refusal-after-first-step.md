# Commands exited 5 although their first step had taken effect

**Found by.** `tests.TestRestoreOfClusterSettingsSurvivesPowerLoss`, in one run of CI at 32c14c38. A review of the other commands with several steps found `init`.

**Symptom.** `restore` exited 5 without the hint to `--resume`, although the root had committed the start of the restore.
`init` exited 5 after it had initialized some nodes, and also when the new cluster did not become ready.

**Cause.** All nodes failed before one had answered the first `UpdateRestore`. Its outcome was unknown, so `retryRequest` repeated it, and returned only the error of the last
attempt, which had found no node. Later steps were covered by `restorer.hasEffect`. `init` reported each timeout as unavailable.

**Fix.** In `retryRequest`, a refusal never replaces an unknown outcome. `init` exits 6 once it has sent the directory to a node, and 1 if the cluster is not ready.

**Tests.** `bulk.TestRetriedRequestIsRefusedOnlyIfEveryAttemptIs`, `provision.TestPartialInitializationIsNoRefusal`.
