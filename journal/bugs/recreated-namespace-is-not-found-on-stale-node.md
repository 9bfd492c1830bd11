# A stale node reported a recreated namespace as deleted

**Found by.** Independent review of the code at a6f3282a.

**Symptom.** A node that was paused during a deletion and a creation answered the final `NOT_FOUND` for the new namespace.

**Cause.** It trusted its own record of the name, whose rows were destroyed.

**Fix.** After `StatusDestroyed` the node asks the root. Unless that has no open namespace of the name, the call is `UNAVAILABLE`, and its repetition selects the new one.

**Cost.** One shared refresh of the directory before that error.

**Test.** `etcdapi.TestDeletedNamespaceIsNotFoundOnlyWhileItsNameIsClosed`.
