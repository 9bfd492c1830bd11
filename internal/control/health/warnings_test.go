package health

import (
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	startTime = int64(1_800_000_000_000_000)
	endTime   = startTime + 3_000_000
)

// newHealthyObservation returns the view of node "a" of the regions "ra", "rb" and "rc".
func newHealthyObservation() *Observation {
	names := []string{"a", "b", "c"}
	status := &cutlinev1.Status{Observer: "a", Root: &cutlinev1.RootStatus{Leader: "a", Voters: names}}
	reports := make(map[string]Report)
	for _, name := range names {
		status.Nodes = append(status.Nodes, &cutlinev1.NodeStatus{Name: name, Region: "r" + name, Live: true})
		reports[name] = Report{ClusterTime: startTime, LatestCut: &CutSummary{Number: 9, Age: time.Second}}
	}
	for id := range uint64(12) {
		status.Cells = append(status.Cells, &cutlinev1.CellStatus{Id: id + 1, Leader: "a", Replicas: names})
	}
	return &Observation{Status: status, Reports: reports, StartTime: startTime, EndTime: endTime}
}

func TestEachConditionAddsOneWarning(t *testing.T) {
	for expected, change := range map[string]func(*Observation){
		"the root has no leader;":            func(o *Observation) { o.Status.Root.Leader = "" },
		"no leader is reachable for cell 2;": func(o *Observation) { o.Status.Cells[1].Leader = "" },
		// The other two voters are on retired nodes.
		"no quorum is reachable for cell 1;": func(o *Observation) { o.Status.Cells[0].Replicas = []string{"a"} },
		"cells 1, 2, 3, 4, 5, 6, 7, 8, 9, 10 and 2 more;": func(o *Observation) {
			for _, cell := range o.Status.Cells {
				cell.Leader = ""
			}
		},
		"region rb has a clock offset: the cluster time of node b is 1h0m0s ahead of": func(o *Observation) {
			o.Reports["b"] = Report{ClusterTime: endTime + time.Hour.Microseconds()}
		},
		"node c is 600ms behind that of node a": func(o *Observation) {
			o.Reports["c"] = Report{ClusterTime: startTime - 600_000}
		},
		"the root replica on node c is lagging: its latest cut is 1m0s old": func(o *Observation) {
			o.Reports["c"] = Report{LatestCut: &CutSummary{Number: 2, Age: time.Minute}}
		},
	} {
		observation := newHealthyObservation()
		change(observation)
		MarkIsolation(observation.Status)
		observation.AddWarnings()
		if actual := observation.Status.Warnings; len(actual) != 1 || !strings.Contains(actual[0], expected) {
			t.Errorf("the warnings are %q; expected one with %q", actual, expected)
		}
	}
}

func TestSlowResponseAndInvalidClockAreNoOffset(t *testing.T) {
	observation := newHealthyObservation()
	observation.Reports["b"] = Report{ClusterTime: endTime}
	observation.Reports["c"] = Report{}
	observation.AddWarnings()
	if actual := observation.Status.Warnings; len(actual) > 0 {
		t.Errorf("the warnings are %q; expected none", actual)
	}
}

func TestOnlySidesWithoutRootMajorityAreCutOff(t *testing.T) {
	for _, testCase := range []struct {
		voterRegions, reachableRegions string
		expected                       bool
	}{
		{"a a a", "a", false},
		{"a a b", "a", false},
		{"a a b", "b", true},
		{"a b c d e", "a b", true},
		{"a b c d e", "c d e", false},
		{"a b c d e", "f", true},
		{"", "a", false},
	} {
		reachableRegions := make(map[string]bool)
		for region := range strings.FieldsSeq(testCase.reachableRegions) {
			reachableRegions[region] = true
		}
		if IsRegionCutOff(strings.Fields(testCase.voterRegions), reachableRegions) != testCase.expected {
			t.Errorf("IsRegionCutOff does not have the expected result in %+v", testCase)
		}
	}
}

func TestSecondSpellingsCauseWarnings(t *testing.T) {
	observation := Observation{Status: &cutlinev1.Status{Root: new(cutlinev1.RootStatus), Nodes: []*cutlinev1.NodeStatus{
		{Region: "eu", Zone: "a"}, {Region: "eu", Zone: "A"}, {Region: "eu", Zone: "A"}, {Region: "EU", Zone: "a"},
	}}}
	observation.AddWarnings()
	warnings := strings.Join(observation.Status.Warnings, "\n")
	for _, expected := range []string{`the zones "a" and "A" of region "eu" differ`, `the regions "eu" and "EU" differ`} {
		if strings.Count(warnings, expected) != 1 {
			t.Errorf("the warnings are %q; expected one with %q", warnings, expected)
		}
	}
}
