package recovery

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestWallClockOfRestartedSourceNeedsReportedPosition(t *testing.T) {
	const second = int64(time.Second / time.Microsecond)
	const now, position = 1_800_000_000 * second, 1_799_999_900 * second
	for name, test := range map[string]struct {
		positions cut.Positions
		expected  int64
	}{
		"root of 0.4":       {cut.Positions{}, 0},
		"unreported period": {cut.Positions{Starts: [][]byte{nil}, Values: []int64{position - 20*second}}, now + 20*second},
	} {
		source := &replicaReport{Position: position}
		source.ID = directory.NewReplicaID(1, 1)
		surveyed := &survey{reports: map[directory.NodeID]*nodeReport{
			1: {ClusterTime: now, WallTime: now + 18_000*second, RecordedTime: position},
			2: {ClusterTime: now, WallTime: now, CutPositions: test.positions},
		}}
		if bound := surveyed.continueLogAcrossDowntime(source); bound != test.expected {
			t.Errorf("%s: the bound is %d; expected %d", name, bound, test.expected)
		}
	}
}
