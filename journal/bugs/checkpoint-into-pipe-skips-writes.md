# `changes --checkpoint` into a pipe skipped writes

**Found by.** Independent testing of feeds at a6f3282a.

**Symptom.** The reader of the pipe died with unread lines. The next run started after them.

**Cause.** The command saved each cut that it had printed, although a pipe does not show what its reader has processed.

**Fix.** It refuses a pipe or a socket as its output, before it reads the checkpoint.

**Cost.** A pipeline that used the flag must append to a file, or store its own cut and restart with `--from-cut`.

**Tests.** `TestCheckpointRefusesPipe`.
