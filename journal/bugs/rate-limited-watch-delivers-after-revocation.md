# A rate-limited watch delivered changes after its grant was revoked

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** A watch printed a change 8.6 s after `grant delete` had returned, if its principal had another grant.

**Cause.** The handlers of watches and of `Observe` checked the keys before the response waited for the limit. After the wait, the guard required only any
grant.

**Fix.** If the caller has lost a right since the stream began, the guard checks the keys of the changes, or the etcd namespace, during and after each wait. A
native stream then ends as `UNAVAILABLE`, so that its other watches resume and only this one is denied.

**Cost.** Such a revocation makes the other watches of that stream reconnect once.

**Test.** `TestRevocationWithholdsResponseThatWaitsForRateLimit`.
