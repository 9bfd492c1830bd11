package monitor

import (
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestPageShowsNoFiguresOfUnreachableRegion(t *testing.T) {
	status := &cutlinev1.Status{
		Nodes: []*cutlinev1.NodeStatus{
			{Name: "near", Region: "r00", Live: true, MemoryBytes: 1 << 20, HistoryBytes: 1 << 20, DiskFreeBytes: 1 << 20},
			{Name: "far", Region: "r01", LivenessUnknown: true},
		},
		Cells: []*cutlinev1.CellStatus{
			{Id: 2, Region: "r01", Replicas: []string{"far"}, State: cutlinev1.CellState_CELL_STATE_UNKNOWN},
		},
	}
	var page strings.Builder
	if err := pageTemplate.Execute(&page, newPageView("near", observation{status: status}, false)); err != nil {
		t.Fatal(err)
	}
	// The banner, the region, the node and the cell have the state.
	if count := strings.Count(page.String(), "unreachable; may still be serving"); count != 4 {
		t.Errorf("the page has the unreachable state %d times; expected 4:\n%s", count, &page)
	}
	for _, text := range []string{"down", "no leader", "0.0 KiB"} {
		if strings.Contains(page.String(), text) {
			t.Errorf("the page has %q:\n%s", text, &page)
		}
	}
}

func TestPageShowsReleasesAndPendingStep(t *testing.T) {
	status := &cutlinev1.Status{
		Nodes:   []*cutlinev1.NodeStatus{{Name: "old", Live: true, Release: "0.5"}},
		Upgrade: &cutlinev1.UpgradeStatus{PendingStep: "restart node old"},
	}
	var page strings.Builder
	if err := pageTemplate.Execute(&page, newPageView("old", observation{status: status}, false)); err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{"<td>0.5<td>", "Pending step: restart node old"} {
		if !strings.Contains(page.String(), text) {
			t.Errorf("the page lacks %q:\n%s", text, &page)
		}
	}
}
