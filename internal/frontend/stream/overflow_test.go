package stream

import (
	"slices"
	"testing"
)

func TestOverflowLoopGetsStreamsOnlyWhenOthersHaveMany(t *testing.T) {
	config := newFixture(t).server.config
	config.Loops = slices.Repeat(config.Loops, 3)
	server := NewServer(config)
	server.SetOverflowCount(1)
	const limit = overflowStreamCount
	for _, step := range []struct {
		addedCount int
		expected   [3]int
	}{
		{2 * limit, [3]int{limit, limit, 0}},
		{10, [3]int{limit, limit, 10}},
		{limit + 20, [3]int{limit + 10, limit + 10, limit + 10}},
	} {
		for range step.addedCount {
			_, initial := server.registerStream()
			server.assignLoop(initial)
		}
		for index, loop := range server.loops {
			if loop.assignedCount != step.expected[index] {
				t.Fatalf("loop %d has %d streams; expected the counts %v", index, loop.assignedCount, step.expected)
			}
		}
	}
}
