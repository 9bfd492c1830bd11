package node

import (
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestHistoryTrimStartsWithLargestHistory(t *testing.T) {
	for _, test := range []struct {
		excessBytes, keptBytes int64
		expectedQuotas         []int64
	}{
		{30, 0, []int64{2000 + 70}},
		{110, 0, []int64{2000, 1000 + 10}},
		{1000, 50, []int64{2000 + 30}},
		{1000, 120, nil},
	} {
		histories := []namespaceHistory{{liveBytes: 1000, historyBytes: 20}, {liveBytes: 2000, historyBytes: 100}}
		var quotas []int64
		for _, target := range planHistoryTrim(histories, test.excessBytes, test.keptBytes) {
			quotas = append(quotas, target.QuotaBytes)
		}
		if !slices.Equal(quotas, test.expectedQuotas) {
			t.Errorf("%+v has the quotas %v", test, quotas)
		}
	}
}

func TestRestoringClusterTrimsNoNamespace(t *testing.T) {
	for completedAt, expected := range map[int64]int64{0: 0, 1: 20} {
		current := &directory.Directory{Restore: &directory.Restore{CompletedAt: completedAt}}
		if actual := measureTrimExcess(current, 100, 100); actual != expected {
			t.Errorf("with CompletedAt %d, the excess is %d bytes; expected %d", completedAt, actual, expected)
		}
	}
}
