# Restarts on new addresses

## Problem

A node refused to start if its addresses differed from those in its directory. Its only way back was an empty disk and a copy of all its replicas.
If most nodes of a group got new addresses at once, as after a renumbered network, that group needed a forced recovery although every disk was intact.

## Options

| Option | Result |
| --- | --- |
| The node proposes its address to the root | Not enough. The root has no majority if its own replicas have moved, and a region must restart without it (I8). |
| Each moved node calls every other node, and only first-hand addresses count | Rejected on paper. It needs no versions, but 1,000 moved nodes would open a million connections. |
| The start ID as the version of an address | Rejected. An original that returns after a copy has run has the lower ID, and could never win. |
| Gossip of versioned addresses, until the root has recorded them | Chosen. |

A node that sees a wrong address for itself announces the right one with a higher version, so versions need no storage. Only the root's leader proposes, in one entry
for all nodes. The gossip uses the client port, because `--join` lists client addresses. It sends nothing while the directory is right.

## Safety

The refusal was never what protected I10: a clone that advertised the old address could already dial its peers. Witnesses do that, so a moved node must reach them within
the 2 s of its verification. Rounds are therefore 100 ms apart at first. `TestRolledBackDiskFindsMovedWitnesses` moves a rolled-back node and all its witnesses.

The refusal did stop a copy of a running node, by accident. A moved node now asks its former address first, and exits if its own disk ID answers there.
