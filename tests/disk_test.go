package tests

import (
	"bytes"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

const nodeA, nodeB, nodeC = "r00-n0", "r00-n1", "r00-n2"

// Writes commit on A and B only. If B then loses them, B and C are a majority that
// lacks acknowledged writes, and must wait for A.
func TestDamagedReplicaWaitsForIntactOne(t *testing.T) {
	t.Parallel()
	for name, damageDirectory := range map[string]func(c *testCluster, oldCopy string){
		"empty":    func(c *testCluster, _ string) { c.replaceDataDirectory(nodeB, "") },
		"old_copy": func(c *testCluster, oldCopy string) { c.replaceDataDirectory(nodeB, oldCopy) },
		"corrupt_values": func(c *testCluster, _ string) {
			if c.corruptFiles(nodeB, findValueOffsets) == 0 {
				c.t.Fatalf("no file of node %s contains %q", nodeB, valuePrefix)
			}
		},
		"corrupt_files": func(c *testCluster, _ string) { c.corruptFiles(nodeB, listSpreadOffsets) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devcluster.Config{})
			writes := c.newWriteLog()
			writes.putKeys(c.client, c.listPrefixes(""), 5)
			oldCopy := c.copyDataDirectory(nodeB)
			c.killNodes(nodeC)
			writes.putKeys(c.client, c.listPrefixes(""), 20)

			c.killNodes(nodeA, nodeB)
			damageDirectory(c, oldCopy)
			c.restartNodes(nodeB, nodeC)
			writes.requireNoService(nodeB, nodeC)

			c.restartNodes(nodeA)
			writes.requireAllWritesOnReplicas()
			// B is a voter again: B and C now carry on without A.
			c.killNodes(nodeA)
			writes.putKeys(c.client, c.listPrefixes(""), 1)
			writes.requireAllWrites(c.client)
		})
	}
}

func TestIntactReplicaResumesWithoutFailedOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	writes := c.newWriteLog()
	writes.putKeys(c.client, c.listPrefixes(""), 5)
	c.killNodes(nodeC)
	writes.putKeys(c.client, c.listPrefixes(""), 20)

	c.killNodes(nodeA, nodeB)
	c.restartNodes(nodeB, nodeC)
	writes.requireAllWrites(c.client)
	writes.putKeys(c.client, c.listPrefixes(""), 5)

	c.restartNodes(nodeA)
	writes.requireAllWritesOnReplicas()
}

func findValueOffsets(content []byte) (offsets []int) {
	for start := 0; ; {
		index := bytes.Index(content[start:], []byte(valuePrefix))
		if index < 0 {
			return offsets
		}
		offsets = append(offsets, start+index)
		start += index + 1
	}
}

func listSpreadOffsets(content []byte) (offsets []int) {
	for offset := min(len(content)/2, 50); offset < len(content); offset += 101 {
		offsets = append(offsets, offset)
	}
	return offsets
}
