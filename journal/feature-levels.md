# Strict decoding and feature levels

## Problem

Apply ignored what it did not understand, so replicas of two releases could diverge. At 33a7810 a transaction with an unknown field
in a condition committed, and the root applied 9 of the 10 changes in `TestApplyStopsAtChangeThatItDoesNotUnderstand` without stopping.

## Options

These were compared by reasoning, not measured.

| Option | Result |
| --- | --- |
| Make the existing transaction command strict | Rejected: a released log may hold an unknown field, and must replay. A new command type is strict, and the old one stays lenient. |
| Each cell's leader asks its peers for their level | Rejected: a replica can later move to any node. |
| The root's leader proposes a level | Rejected: an older node could join between its check and its entry. |
| Apply raises the level to the lowest that the nodes have advertised | Chosen up to 0.5, and now [replaced](finalized-upgrades.md). Joins and advertisements are in one log, so they cannot race. A retired node counts while it has replicas. |

Root state of a later release must not count as corrupt, because a corrupt checkpoint is discarded.

## Adding an entry kind or a field

1. Append a `directory.FeatureLevel`. The last one is `SupportedFeatureLevel`.
2. Refuse the request before proposing until the level is enabled (`Directory.FeatureLevel`). The same holds for a new peer message or file format, because a rollback must read it.
3. Omit a new JSON field while it is zero, and never remove a released one.
4. Give a new field of a transaction or a row a new command type. The commands `TXN` and `WRITE_ROWS` must go on ignoring it.

`WRITE_ROWS` is strict if it has the flag `hasFingerprint`, which every command has from `FeatureLevelStrictApply` on.

Every peer has `directory.MinPeerFeatureLevel`, so step 2 is needed only above it. [The oldest release in a cluster](minimum-release.md) says how that is enforced.

## What a node does with newer data or peers

| It meets | Result |
| --- | --- |
| A file or a log entry of a newer format | It exits 1 with `unsupported format version`, and names the file or the entry. Install the newer release again. |
| A peer of a release before 0.5, or of 0.5 once the upgrade is finalized | Both log the reason and the remedy, and treat each other as down. A node that was upgraded too early can go back. |
| A peer with another protocol version | Both log `dialer has protocol version ..., but the acceptor supports ...`, and treat each other as down. |
