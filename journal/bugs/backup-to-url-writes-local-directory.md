# A backup to a URL went to a local directory

**Found by** independent testing of release 0.5.

**Symptom.** `backup s3://bucket/nightly` exited 0, and wrote to `./s3:/bucket/nightly`. `server --data-dir` did the same.

**Cause.** To the file system, a URL is a relative path.

**Fix.** A path whose first element ends with a colon is an error. That covers every scheme, `host:/path`, and `s3:/bucket`, which a tool that normalizes paths produces. A list of schemes would miss some,
and a rejection of every colon would exclude names with a time. The commands check each flag and argument whose usage calls it `FILE` or `DIRECTORY`, so a new one needs no code. Package `bulk` checks its directories too.

**Limit.** `remote:name` has no such element, and is a local name.

**Tests.** `cli.TestPathArgumentsRejectURLs`, `cli.TestPathVariablesRejectURLs`, `bulk.TestBackupDirectoryIsNoURL`.
