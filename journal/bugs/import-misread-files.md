# An import misread files and exited 0

**Symptoms.** The deletes in the output of `history` became keys with empty values. An export that had passed through `sort` lost
every row above its header. Two concatenated files of two columns stored the key `key`, and a second header `value,key` swapped the
columns of the rows below it. The header `key, value` removed the leading spaces of all values. CRLF inside quotation marks always became LF.

**Cause.** Wherever a line had two possible meanings, the parser chose one.

**Fix.** Such a line is now an error that names it and the remedy, before any write. `--padding` decides about spaces.

| Rejected option | Why |
| --- | --- |
| Apply the deletes of a feed | `WriteRows` cannot delete, and an import that deletes keys would surprise those who rely on the opposite. |
| Reject every row with the type `delete` | Other fields are documented as ignored. A feed's delete has no value, so only such rows are rejected. |
| Import the rows above the header | `sort` also tears apart values of several lines, and a title with a comma would become a key. |
| Skip a second `key,value` | A row with that key and value would be lost. It is skipped only after a byte order mark, or with a third column. |
| Keep the spaces below `key, value` | A file with a space after each comma would get that space in every value. |

A run over 129 resaved forms of three files then found two more misreads, which are now errors: an export without its column `value`
emptied every value, and a spreadsheet's row of totals became a key.

Two misreads remained, and were [fixed later](import-misreads-padded-titles-and-totals.md).

**Cost.** `import --check` of 3M exported CSV rows with values of 200 bytes, in alternating runs on a shared machine and before the
last two checks were added, took 0.93, 0.92 and 0.91 s before, and 1.07, 0.99 and 0.90 s after. Its user CPU time rose from 2.4-2.5 s to 3.0-3.2 s.

**Tests.** `bulk.TestAmbiguousRowIsRejected`, `bulk.TestUnambiguousRowIsStoredExactly`, `tests.TestImportOfHistoryDoesNotRecreateDeletedKey`.
