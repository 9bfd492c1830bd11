# A node with a corrupt identity needed `--join`

## Symptom

Found by independent testing of disk faults at 7bd288b. After damage to `identity`, a node without `--join` waited for `cutline
init` indefinitely.

## Cause

The join endpoints came from the directory that the identity file named.

## Fix

Without an identity, the node takes the endpoints and the cluster ID from the newest readable `data-*/directory`.

## Cost and limits

To move a node to another cluster, empty its whole data directory.

## Test

`node.TestCorruptIdentityKeepsJoinTarget`.
