package raftnode

import (
	"bytes"
	"testing"
)

const retainedEntryCount = 1500

func newEntryData(number int) []byte {
	size := number % 700
	if number%1000 == 1 {
		// This entry spans several pages.
		size = 100 << 10
	}
	return bytes.Repeat([]byte{byte(1 + number%255)}, size)
}

// newLaggingCluster returns a cluster whose replica 3 has missed retainedEntryCount entries, and its leader.
func newLaggingCluster(t *testing.T) (*pairCluster, *replicaPair) {
	c := newSteadyCluster(t)
	leader := c.replicas[0]
	leader.node.maxHeapEntries = 300
	c.isolatedID = 3
	for number := range retainedEntryCount {
		leader.proposeData(newEntryData(number))
		if number%100 == 99 {
			c.runRounds(3)
			leader.notifyBoth(raftAPI.Tick)
		}
	}
	c.runRounds(3)
	if heapCount := len(leader.node.log.entries); heapCount > leader.node.maxHeapEntries {
		t.Fatalf("%d entries are on the heap, expected at most %d", heapCount, leader.node.maxHeapEntries)
	}
	return c, leader
}

func TestFollowerCatchesUpFromArchive(t *testing.T) {
	c, leader := newLaggingCluster(t)
	c.isolatedID = 0
	leader.notifyBoth(raftAPI.Tick)
	c.runRounds(12)
	if actual, expected := c.replicas[2].node.appliedIndex, leader.node.appliedIndex; actual != expected {
		t.Fatalf("the follower has applied index %d, expected %d", actual, expected)
	}
	leader.node.CompactLog(leader.node.appliedIndex)
	leader.notifyBoth(raftAPI.Tick)
	c.runRounds(1)
	if allocatedBytes := leader.node.log.archive.data.memory.GetAllocatedBytes(); allocatedBytes != 0 {
		t.Errorf("the compacted log holds %d bytes of the arena", allocatedBytes)
	}
}

func TestKeptEntriesOutliveReleasedMemory(t *testing.T) {
	_, leader := newLaggingCluster(t)
	const firstIndex = retainedEntryCount / 2
	kept := leader.node.ReleaseMemory(leader.node.ListEntries(firstIndex, leader.node.GetLastEntry().Index+1))
	if allocatedBytes := leader.node.log.archive.data.memory.GetAllocatedBytes(); allocatedBytes != 0 {
		t.Errorf("the released log holds %d bytes of the arena", allocatedBytes)
	}
	leader.checkEntries(firstIndex, kept)
}
