# New parents of the data directory were never synced

**Found by** independent testing of power loss at 7bd288b.

**Symptom.** A trace showed no fsync of the directory that held a new parent of `--data-dir`. With those names dropped, all nodes were empty. Crash
images of ext4, xfs and btrfs kept them.

**Cause.** The server called `os.MkdirAll` before `durable.CreateDirectory`, which then found that the parents existed.

**Fix.** The data directory, and those of the checkpoints, of a backup and of a certificate authority are created by `durable.CreateDirectory`. The
authority's renames are synced too.

**Cost.** A few fsyncs at a start.

**Tests.** `TestProductCreatesDirectoriesDurably` rejects any other call of `MkdirAll` in the product.
