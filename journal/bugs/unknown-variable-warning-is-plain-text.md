# The warning about an unknown variable was plain text in a JSON log

**Found by** a review of the log output at 7bd288b.

**Symptom.** With `--log-format json`, a misspelled `CUTLINE_` variable gave a line that was not JSON.

**Cause.** The settings, which include the log format, were read before the logger existed.

**Fix.** The server collects the names, and logs them as warnings once it has its logger.

**Cost.** `--log-level error` hides the warning.

**Test.** `cli.TestUnknownVariableIsLoggedInLogFormat`.
