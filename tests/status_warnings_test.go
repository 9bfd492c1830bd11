package tests

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

// waitForStatusText returns the output of `cutline status` through node once it matches pattern.
func waitForStatusText(t *testing.T, node devcluster.Node, pattern string) (output string) {
	t.Helper()
	waitUntil(t, "the status matches "+pattern, func() error {
		output = runBinary(t, "--endpoints", node.Endpoint, "status").stdout
		if !regexp.MustCompile(pattern).MatchString(output) {
			return fmt.Errorf("the status is %s", output)
		}
		return nil
	})
	return output
}

func TestIsolatedRegionReportsThatItIsCutOff(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 3, NoDelay: true})
	rootNodes := make(map[string]devcluster.Node)
	for _, node := range c.ListNodes() {
		if slices.Contains(c.initialStatus.Root.Replicas, node.Name) {
			rootNodes[node.Region] = node
		}
	}
	isolated := rootNodes["r02"]
	requireNoError(t, c.Partition("r02"))

	output := waitForStatusText(t, isolated, `(?s)WARNING +this region is cut off.*\nr00-n0 +r00 +z0 +unreachable; may still be serving`)
	if regexp.MustCompile(`node r0[01]\S+ is down`).MatchString(output) {
		t.Errorf("the status reports nodes of other regions as down: %s", output)
	}
	status := runBinary(t, "--endpoints", isolated.Endpoint, "--output", "json", "status").parseObject(t)
	requireEqual(t, "cut_off", getField[bool](t, status, "cut_off"), true)
	isZero := func(value float64) bool { return value == 0 }
	partitionSeries := []string{"cutline_region_cut_off", "cutline_root_leaderless", "cutline_replicas_without_quorum"}
	for _, series := range partitionSeries {
		c.waitForSeries(isolated.Name, series, isPositive)
		c.waitForSeries(rootNodes["r00"].Name, series, isZero)
	}

	t.Run("page", func(t *testing.T) {
		page := openPage(t, strings.TrimSuffix(isolated.MetricsURL, "metrics"))
		page.waitForText("#problems li", "^this region is cut off")
		page.waitForText("#stragglers", "Unknown: this node receives no new cuts")
		page.waitForText("#regions", `r00\tunknown\t\d+\tunreachable; may still be serving(?s:.*)r02\t3 of 3`)
		page.waitForText("#nodes", `r00-n0\tunreachable; may still be serving`)
		page.waitForText("#cells", `\tunreachable; may still be serving\tr00(?s:.*)\thealthy\tr02`)
		if problems := page.getText("#problems"); strings.Contains(problems, "6 of 9 nodes down") {
			t.Errorf("the page reports nodes of other regions as down: %s", problems)
		}
		page.saveScreenshot("cut-off")
	})

	requireNoError(t, c.Heal())
	for _, series := range partitionSeries {
		c.waitForSeries(isolated.Name, series, isZero)
	}
}

func TestRefusedPutsAppearInStatusAndMetrics(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{ServerArguments: []string{"--disk-reserve", "1000000GiB"}})
	node := c.ListNodes()[0]
	waitForStatusText(t, node, `(?s)WARNING +node \S+ refuses puts.*\n\d+ +refusing_puts`)
	c.runCommand("put", "key", "value").requireExitCode(t, 5)
	c.waitForSeries(node.Name, `cutline_node_warning{kind="refusing_puts"}`, isPositive)

	page := openPage(t, strings.TrimSuffix(node.MetricsURL, "metrics"))
	page.waitForText("#problems", `(?s)cells refusing puts.*node \S+ refuses puts`)
}
