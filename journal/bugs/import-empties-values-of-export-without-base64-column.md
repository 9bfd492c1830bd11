# An export without `value_base64` was imported with empty values

**Found by.** Independent testing of backups and imports at a6f3282a.

**Symptom.** After a user had deleted the last column of a CSV export, `import` exited 0 and emptied each value that starts with `+`, `=` or `@`.

**Cause.** The check for a removed column covered only `value`, and recognized an export only by both key columns.

**Fix.** `checkValueColumns` rejects an empty value if either value column is missing from an export, which `create_revision` or `source_revision` also identifies. A file that has kept only columns such as `key` and `value` cannot be told from one with empty values.

**Cost.** Such a file needs the missing column, even if its values are really empty.

**Tests.** `TestAmbiguousRowIsRejected`.
