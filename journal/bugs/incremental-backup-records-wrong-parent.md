# An incremental backup named the wrong parent under a symbolic link

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** `--incremental-from ../full` exited 0, and `restore` rejected the chain.

**Cause.** `filepath.Abs` removed `..` before the links were resolved.

**Fix.** Each directory is resolved once, links first, and all file access uses the result.

**Cost.** Messages show resolved paths.

**Tests.** `bulk.TestPathIsResolvedAsByTheFileSystem`.
