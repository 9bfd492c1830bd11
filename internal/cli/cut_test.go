package cli

import (
	"strings"
	"testing"

	"github.com/muralto/cutline/client"
)

func TestCutOutputHasSnapshotRanges(t *testing.T) {
	printed := client.Cut{
		Number: 1, Horizon: 10, Ranges: []client.RangePosition{{Position: 20}}, SnapshotRanges: []client.RangePosition{{Position: 10}},
	}
	for format, expected := range map[string]string{"json": `"snapshot_ranges":[{"start":"","end":"","position":10}]`, "text": "\nsnapshot "} {
		var output strings.Builder
		if err := (&globalOptions{output: format, stdout: &output}).printCut(printed); err != nil || !strings.Contains(output.String(), expected) {
			t.Errorf("the %s output is %q with error %v, expected %q in it", format, output.String(), err, expected)
		}
	}
}
