//go:build linux

package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/devcluster"
	"github.com/muralto/cutline/internal/tools/workload"
)

const mainWorkloadPath = "../../../workloads/control-plane.json"

func parseTestSettings(commandLine string) (settings, error) {
	return parseSettings(append([]string{"-binaries", os.Args[0], "-workload", mainWorkloadPath}, strings.Fields(commandLine)...), io.Discard)
}

func TestScenariosTakeValues(t *testing.T) {
	s, err := parseTestSettings("zone-cpu zone-cpu=5 saturation")
	if err != nil {
		t.Fatal(err)
	}
	if s.scenarios[0].value != 25 || s.scenarios[1].value != 5 || s.scenarios[1].label != "zone-cpu=5" || !s.scenarios[2].isClosedLoop {
		t.Errorf("the scenarios are %+v", s.scenarios)
	}
}

func TestInvalidSettingsAreNamed(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"":                           "no scenario is selected",
		"stall":                      `"stall" is no scenario`,
		"none -nodes 3":              "flags must come first",
		"none=1":                     "takes none",
		"node-loss=101":              "at most 100",
		"node-loss=NaN":              "must be a number",
		"-nodes 4 none":              "-nodes is 4",
		"-nodes 300 none":            "host count is 303",
		"-rounds 0 none":             "at least 1",
		"-load NaN none":             "-load is NaN",
		"-duration 0s none":          "-duration is 0s",
		"-round-trip 0s none":        "round trip is 0s",
		"-mtu 100 none":              "MTU is 100",
		"-binaries absent none":      "-binaries",
		"-workload absent.json none": "absent.json",
	} {
		if _, err := parseTestSettings(commandLine); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives error %v; expected %q", commandLine, err, expected)
		}
	}
}

func TestCPUsAreDividedOrShared(t *testing.T) {
	for _, test := range []struct {
		firstCPU, cpuCount, nodeCount, cpusPerNode int
		expected                                   string
	}{
		{0, 32, 12, 1, "CPUs: nodes 0-11, generators 12-24, network 25-31"},
		{0, 32, 3, 2, "CPUs: nodes 0-5, generators 6-13, network 14-17"},
		{21, 6, 3, 1, "CPUs: nodes 21-23, generators 24-25, network 26-26"},
		{4, 14, 12, 1, "all processes share CPUs 4-17"},
	} {
		if layout, err := divideCPUs(test.firstCPU, test.cpuCount, test.nodeCount, test.cpusPerNode); err != nil || layout.String() != test.expected {
			t.Errorf("%+v gives %q, with error %v", test, layout, err)
		}
	}
	if _, err := divideCPUs(0, 32, 12, 2); err == nil || !strings.Contains(err.Error(), "need 48 CPUs") {
		t.Errorf("24 of 32 CPUs for the nodes give error %v", err)
	}
}

func TestWorkloadOmitsRareScans(t *testing.T) {
	path := filepath.Join(t.TempDir(), "workload.json")
	if err := writeWorkload(mainWorkloadPath, path, 100*time.Second); err != nil {
		t.Fatal(err)
	}
	spec, err := workload.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if len(spec.Scans) != 2 || spec.Scans[0].Period != 100*time.Second || spec.KeyCount != 900_000_000 {
		t.Errorf("the workload has %d keys and the scans %+v; expected all keys and the last two scans", spec.KeyCount, spec.Scans)
	}
}

func TestVictimsShareMostCells(t *testing.T) {
	nodes := []devcluster.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}
	var cells []*cutlinev1.CellStatus
	for _, replicas := range []string{"a b c", "c a b", "b c d", "d b c", "a d e"} {
		cells = append(cells, &cutlinev1.CellStatus{Replicas: strings.Fields(replicas)})
	}
	if actual := findCommonestVoters(nodes, cells); actual != [zoneCount]int{3, 2, 1} {
		t.Errorf("the victims are %v; expected nodes 3, 2 and 1", actual)
	}
}
