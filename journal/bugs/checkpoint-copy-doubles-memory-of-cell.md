# A checkpoint copy doubled the memory of a cell

- **Found by** independent testing of memory limits at 7bd288b.
- **Symptom.** A restarted node that needed a copy of a large cell peaked at 2.4 times its memory budget.
- **Cause.** It built the table of the copy while the outdated one was loaded, and kept both while it waited for the children of skipped splits.
- **Fix.** It reads only the splits of such a copy, waits for the children, and installs the copy as its own checkpoint, which closes the outdated machine. It then loads it as after a restart.
  Closing the machine before the installation was rejected: a refused copy would leave a checkpoint that the compacted log no longer continues.
- **Cost.** The outdated replica serves no reads while the copy loads. If a copy with valid checksums fails to load, the replica has no state until the next copy.
- **Test.** `TestCopyIsLoadedAfterTheOutdatedMachineCloses`.

## The remaining peak is not from the copy

The reproduction still reached 2,199 MiB once. It has 1,130 MiB of data and a budget of 1,300 MiB, the default of a machine with 2,166 MiB, but ran on one with 125 GiB.

| Restart | Memory that the tuning of the collector assumes | Peak resident size, MiB |
| --- | --- | --- |
| With a copy | 125 GiB | 2,011 |
| Without a copy | 125 GiB | 2,027 and 2,215 |
| With a copy | 2,166 MiB | 1,735, 1,741, 1,786 and 1,862 |

The samples show one table at a time. The live heap was 215 MiB, nearly all of it the replayed log. The rest is garbage, which may take half of the budget on a machine that has the memory.
