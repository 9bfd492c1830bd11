# Errors and cuts revealed keys outside the caller's grants

**Symptom.** With a grant on `public/` only, `get public/a --pin audit` printed the range of that pin, `secret/acme-merger/`. So did
`scan` and `backup`.

**Cause.** The guard checks the keys of a request and filters responses, but errors pass unchanged. The gateway, which knows no
caller, put stored keys into one.

**Review.** The format strings of server errors and the fields of responses were read for keys that do not come from the request.

| Source | Finding | Change |
| --- | --- | --- |
| A read outside its pin | The error had the range of the pin. | It has the requested range. |
| `CreatePin` from another pin | The source was not checked. The result was already limited to the requested range. | It is denied unless some key of the source is readable. |
| `Cut.ranges` | The cells that overlap the request were clipped to the grants, but not to the request. A request for an unreadable key returned a range exactly if that key shared a cell with a readable one, so a binary search could find the boundary, which is a key or the start of one. | Only readable parts that overlap the request remain. |
| A change of a rule | Validation covers all rules, so a conflict under another prefix was named. | Its keys are omitted. |
| `next_key`, resume tokens, lagging ranges of watches, expiry errors | They lie within the request. The error of a poll that several watches share reaches none of them; each repeats the read alone. | None |
| Errors about key groups | They name prefixes of the caller's own keys. | None |
| `status`, the status page, `DESCRIBE_CELL` | They need `read` on all keys. | None |
| Metrics and probes | They hold no key. | None |

**Rejected.** Requiring `read` on all keys of a pin would stop a tenant from reading its own keys through a pin of the whole cluster.
Redacting messages in the guard would depend on parsing their text.

**Tests.** `TestPinRangeIsNotDisclosed`, `TestCutRangesDoNotDiscloseCellBoundaries` and
`TestRuleConflictNamesOnlyKeysOfTheChangedPrefix` each failed before the change.
