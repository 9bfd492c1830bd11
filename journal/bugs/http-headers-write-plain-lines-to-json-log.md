# Any client could write plain lines into a JSON log

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** 20 requests with non-ASCII headers wrote 10,000 lines that were no JSON.

**Cause.** The gateway logs each header that it omits, and the lines of libraries went to the log unchanged.

**Fix.** Only the three used headers are forwarded, after their validation. The errors of gRPC and net/http become records of the node, at most 10 a minute.

**Cost.** Further such errors are dropped.

**Test.** `etcdhttp.TestOnlyUsedHeadersAreForwarded`, `cli.TestLinesOfLibrariesBecomeFewRecords`.
