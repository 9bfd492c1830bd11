# `import` rejected every export of all keys after one etcd write

**Found by.** Independent testing of backups and imports at a6f3282a.

**Symptom.** The import exited 2 at the first row of a namespace, and stored nothing.

**Cause.** The check refused those rows like any other invalid row.

**Fix.** The import omits and counts them, stores the rest, and exits 1, as `restore --prefix` does.

**Cost.** None.

**Tests.** `TestImportReportsOmittedRowsOfNamespaces`, `TestUnambiguousRowIsStoredExactly`.
