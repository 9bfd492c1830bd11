# An import made keys with a TTL or a lease permanent

**Found by** independent testing of release 0.5, with the output of `changes`.

**Symptom.** The import exited 0, and the key never expired. The same held for the JSON of `get`, `list`, `scan`, `diff` and `history`, for CSV, and for keys with a lease.

**Cause.** `import` ignored `expires_at` and `lease`. CSV exports and `inspect` did not print them.

**Fix.** CSV and `inspect` have both fields. The check before the first write rejects a row with either, and names its line and its key. `--drop-expiry` gives the earlier behaviour.

| Option | Result |
| --- | --- |
| Store `expires_at` as the deadline | It is the deadline as of the write, without the outages that have moved it, so the key could expire early. Only a restore can write a deadline, which marks each row as restored. A row that has expired would leave an earlier row of its key in place. |
| Attach the key to `lease` | The export lacks the TTL and the owner, and the ID can belong to another lease in the target. |
| Reject every field with those names | Files with such columns of their own were valid, and would fail. |
| Reject them in a row with a `revision`, or in our form | Chosen. The revision identifies an export even after a spreadsheet has reformatted its numbers. `backup` and `restore --prefix` copy both correctly. |

**Limit.** A CSV export of release 0.5 or earlier does not show which keys expire. Text output has no header, so it cannot be imported.

**Tests.** `bulk.TestRowWithExpiryIsRejectedUnlessDropped`, `bulk.TestFieldsOfUserAreNoExpiry`, `TestImportMakesNoExportedKeyPermanent`.
