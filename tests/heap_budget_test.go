package tests

import (
	"os"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestMemoryBudgetLimitsCollectorHeadroom(t *testing.T) {
	t.Parallel()
	if os.Getenv("GOGC") != "" {
		t.Skip("GOGC disables the tuning of the collector")
	}
	c := startCluster(t, devcluster.Config{ServerArguments: []string{"--memory-budget", "64MiB"}})
	c.waitForSeries("r00-n0", "go_gc_gogc_percent", func(percent float64) bool { return percent > 25 && percent <= 51 })
}
