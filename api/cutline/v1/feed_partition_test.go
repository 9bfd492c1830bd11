package cutlinev1

import (
	"fmt"
	"testing"
)

func TestPartitionsAreEvenAndStable(t *testing.T) {
	var keyCounts [4]int
	for number := range 40_000 {
		key := fmt.Appendf(nil, "vm/r00/%06d", number)
		for index := range keyCounts {
			if (&FeedPartition{Index: uint32(index), Count: 4}).ContainsKey(key) {
				keyCounts[index]++
			}
		}
	}
	if expected := [4]int{10073, 9998, 9845, 10084}; keyCounts != expected {
		t.Errorf("the partitions have %v keys; expected %v", keyCounts, expected)
	}
}
