# A checkpoint copy doubled the memory of a cell

- **Found by** independent testing of memory limits at 7bd288b.
- **Symptom.** A restarted node that needed a copy of a large cell peaked at 2.4 times its memory budget.
- **Cause.** It built the table of the copy while the outdated one was loaded, and kept both while it waited for the children of skipped splits.
- **Fix.** It reads only the splits of such a copy, waits for the children, and installs the copy as its own checkpoint, which closes the outdated machine. It then loads it as after a restart.
  Closing the machine before the installation was rejected: a refused copy would leave a checkpoint that the compacted log no longer continues.
- **Cost.** The outdated replica serves no reads while the copy loads. If a copy with valid checksums fails to load, the replica has no state until the next copy.
- **Test.** `TestCopyIsLoadedAfterTheOutdatedMachineCloses`.
