# The parts of a Raft group

## Problem

`multiraft.Group` embedded the state of all its jobs, so each of its methods could change every field. The host also put its own data into fields of Raft's messages
that the library does not read, and it had special cases for the root.

## Decision

Each job is now a type with its own state: `admission`, `election`, `leadership`, `replication`, `membershipChanges`, `recovery`, `removal`, `splits` and `truncation`.
`dispatch.go` passes events to them. Package `transfer` copies checkpoints, `GroupOptions` replaces the ID of the root, and each of the host's messages is a type.

| | 16e7f56 | 1e8d96f |
| --- | --- | --- |
| Fields of `Group`, embedded ones included | 76 | 44 |
| Methods of `Group`, of which 27 are exported | 134 | 73 |
| Lines of `multiraft`, without tests | 4,407 | 4,719 |
| Lines of `transfer` | | 568 |
| Lines over 120 columns | 75 | 20 |

The division added lines: one statement per line, the encoders of the messages, and the arguments for the safety rules.

The parts keep a pointer to their group, and call the library through it. Parts that return effects would be testable alone, but most rules must step the library and read its
state in turn. The scripts in `testdata/scripts` therefore drive a whole replica through its messages, with no network and no disk.

The index that all replicas hold travelled in `RejectHint` of each append. It is now part of the heartbeat, so a follower drops its entries up to 250 ms later.

## What failed

The first version omitted `Context` from Raft's messages, since the host no longer used it. The library marks the vote request of a transfer with it, and voters
otherwise ignore a candidate while they hear a leader. Every transfer then became an election, which several scenarios of the simulation caught.
