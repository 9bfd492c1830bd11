# A write with the headers of a token, but without `fence_lease`, ran without a fence

**Found by** independent testing of leases at a6f3282a.

**Symptom.** `Put`, `Txn`, `Increment` and `Delete` of a former holder took effect.

**Cause.** The headers were read only for a request with that field.

**Fix.** Each write with one of the headers and without the field is `INVALID`. So is a `Batch` with a write, and any `Stream`, that has one.

**Cost.** A client that sends those headers with every call must limit them to its fenced writes.

**Test.** `TestWriteWithTokenHeaderNeedsFenceLease`.
