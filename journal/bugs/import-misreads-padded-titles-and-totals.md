# An import dropped a row with an empty value, and stored totals

**Found by.** The review of the known limits of 7bd288b.

**Symptom.** `a,` above an empty row and the header was skipped. `Total,3` was stored.

**Cause.** The parser guessed in both cases.

**Fix.** Both are errors. Only an export can prove the opposite: its rows have a revision, which a title lacks, and which a sum moves decades ahead.

**Cost.** Outside an export, a padded title needs `--header-line`, and a key such as `Total` needs JSON Lines or `key_base64`. Totals with a label
that is not in `totalLabels` cannot be distinguished from a row.

**Tests.** `bulk.TestAmbiguousRowIsRejected`.
