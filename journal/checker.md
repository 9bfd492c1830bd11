# Verifying long histories

## Problem

A search for a linearization is exponential in the concurrent operations of a key, and a write with an unknown outcome is
concurrent with everything after it. Snapshot reads cannot be compared with the acknowledged writes alone, because an unknown
write may lie at or below the position, with a revision that no client ever saw.

## Options

| Option | Result |
| --- | --- |
| Compare a scan with the acknowledged writes, and skip keys with an unknown write | Not built. It skips the keys that a fault touched. |
| One Porcupine search per key in real time, and a second in the order of revisions, with one model | Chosen. In the second, a snapshot read is an ordinary read at its position. |
| One history for a whole 60-minute run | `cutline check` does this, and paces its clients to bound memory: 4 million records allow about 1,100 per second. |
| Rounds of 2 minutes, each verified and reduced to hashes of its final listing | `TestRandomFaults` does this, so its load does not depend on its length. |

The two searches may assume different subsets of the unknown writes, which is slightly weaker than one joint search.

Three things bound the search. The recorder retires a key at 7 open requests. Rows carry a version count, so the next read
refutes a wrongly applied unknown write. Unknown writes with the same visible effect are tried only in the order of their calls.
The limit is a number of model steps, not a timeout, so a simulation gets the same verdict on every machine.

An expiry is an unknown delete that matches only the value of its put. The many expiries of a lock therefore have no subsets to search.

## Numbers

Measured on a shared 32-core machine with a load average of up to 87. The three bounds were not measured separately.

- 50 unknown puts that never apply, followed by 400 operations on that key: 0.13 s.
- 40 generated histories of 3,000 steps with 10% unknown outcomes: 1.1 s.
- Rounds of 0.94 and 1.46 million records: a peak resident size of 1.0 GiB, or about 750 bytes per record. The guess was 500.
- The multi-process suite, pinned to 2 cores: 2 min 15 s.

## What it found

The 30-second default of `TestRandomFaults` passed. A 4-minute run with `-fault-seed 2` did not recover: after one byte of a
node's `directory` file was inverted, the node kept dialing the former node IDs of replaced peers, so its peers considered it dead.
At first the test corrupted half of a node's files at once, which almost always includes the identity or a manifest. It now
often corrupts a single file, which is the case that failed.

## A scan that outlasted the end of a run

Seeds 104956 and 109465 failed because a client had not stopped a minute after the load. It was not stuck: it scanned all keys of six regions in
pages of 256 bytes, at one round trip each, and returned 1,789 and 1,467 correct rows after 79 and 67 s. The batched writes of rows had made runs that large.
The limit of a minute still holds for every other request. Such a scan must now return a higher key within each minute.

## The writes of a lost interval

A recovery turns the acknowledged writes of its lost interval into unknown ones. One recorded counter had about 20 of them, and the search of their subsets
exceeded 20M steps, so the run was inconclusive. The source of a recovery keeps a prefix of its log. After reaching its limit, the search therefore tries each
prefix of the unknown writes by itself. That can only find valid orders, and it found one for the recorded history.

More than 64 such writes were still inconclusive. That limit is gone, and since a recovery keeps a prefix of the log, the search now starts with each prefix of the
lost writes in the order of their revisions (`TestManyLostWritesOfOneKeyAreConclusive`).
