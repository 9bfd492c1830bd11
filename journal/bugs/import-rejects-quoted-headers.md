# `import` rejected two valid forms of a quoted header

**Found by.** Independent testing of backups and imports at a6f3282a.

**Symptom.** A header with a quoted line break, and concatenated files with a byte order mark before `"key"`, failed with wrong advice.

**Cause.** The header was one physical line, whose parse error was ignored. The mark of a repeated header was removed only after the line had been parsed.

**Fix.** The header is a CSV record. A record that starts with the mark and a quotation mark is parsed from behind the mark, and must repeat the header.

**Cost.** A header that is not valid CSV is an error, even if its first columns are.

**Tests.** `TestUnambiguousRowIsStoredExactly`, `TestAmbiguousRowIsRejected`.
