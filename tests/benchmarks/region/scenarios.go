//go:build linux

package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/muralto/cutline/internal/tools/testbed"
)

const (
	slowDiskPercentage = 10.0
	pausePeriod        = 200 * time.Millisecond
	// companionDelay is the slow link of disk-and-link.
	companionDelay = 50 * time.Millisecond
	// silenceDelay is the time in which a region can react to the slow node of slow-and-silent.
	silenceDelay = 5 * time.Second
)

// parameter describes the number that can follow the name of a scenario. It must be above 0 and at most maxValue.
type parameter struct {
	unit                   string
	defaultValue, maxValue float64
}

func newPercentage(defaultValue float64) parameter { return parameter{"%", defaultValue, 100} }

// scenario is a kind of load and the faults that last for its measured time.
type scenario struct {
	name, description string
	// parameter is zero if the scenario has none.
	parameter    parameter
	isClosedLoop bool
	// hasStalls makes the share of slow reads refer to the reads that arrive during a stall.
	hasStalls bool
	// listFaults may be nil.
	listFaults func(r *region, value float64) []fault

	// parseScenarios sets value, and label, which is the argument that selected the scenario.
	value float64
	label string
}

var saturation = scenario{name: "saturation", description: "no fault, in a closed loop", isClosedLoop: true}

// "A node" is the first of region.victims, and "a zone" is its zone.
var scenarios = []scenario{
	{name: "none", description: "no fault"},
	saturation,
	{
		name: "stalls", description: "every 1.5 s, another node stops for 100, 200 or 400 ms", hasStalls: true,
		listFaults: func(r *region, _ float64) []fault { return []fault{r.stallNodes} },
	},
	{
		name: "noise", description: "each node stops for 20 to 200 ms at random, once in VALUE on average", parameter: parameter{" ms", 3000, 600_000},
		listFaults: func(r *region, value float64) (faults []fault) {
			for nodeIndex := range r.nodes {
				faults = append(faults, r.newRandomStops(nodeIndex, convertMilliseconds(value)))
			}
			return faults
		},
	},
	{
		name: "pauses", description: "a node stops for VALUE of every 200 ms", parameter: parameter{" ms", 50, 200},
		listFaults: func(r *region, value float64) []fault {
			return []fault{r.newPeriodicStop(r.victims[0], convertMilliseconds(value), pausePeriod)}
		},
	},
	{
		name: "node-cpu", description: "a node has VALUE of its CPU time", parameter: newPercentage(25),
		listFaults: func(r *region, value float64) []fault { return []fault{r.newCPUShortage(r.victims[0], value/100)} },
	},
	{
		name: "weak-node", description: "the same, in a closed loop", parameter: newPercentage(67), isClosedLoop: true,
		listFaults: func(r *region, value float64) []fault { return []fault{r.newCPUShortage(r.victims[0], value/100)} },
	},
	{
		name: "zone-cpu", description: "each node of a zone has VALUE of its CPU time", parameter: newPercentage(25),
		listFaults: func(r *region, value float64) []fault {
			return r.applyToZone(func(nodeIndex int) fault { return r.newCPUShortage(nodeIndex, value/100) })
		},
	},
	{
		name: "zone-kill", description: "the nodes of a zone are killed",
		listFaults: func(r *region, _ float64) []fault { return r.applyToZone(r.newKill) },
	},
	{
		name: "zone-cut", description: "the nodes of a zone lose all packets",
		listFaults: func(r *region, _ float64) []fault {
			return r.applyToZone(func(nodeIndex int) fault { return r.newNodeImpairment(nodeIndex, testbed.Impairment{LossShare: 1}) })
		},
	},
	{
		name: "two-slow", description: "two voters of the same cells have VALUE of their CPU time", parameter: newPercentage(25),
		listFaults: func(r *region, value float64) []fault {
			return []fault{r.newCPUShortage(r.victims[0], value/100), r.newCPUShortage(r.victims[1], value/100)}
		},
	},
	{
		name: "slow-and-silent", description: "a voter has VALUE of its CPU time, and after 5 s another stops", parameter: newPercentage(30),
		listFaults: func(r *region, value float64) []fault {
			return []fault{r.newCPUShortage(r.victims[0], value/100), r.newDelayedStop(r.victims[1], silenceDelay)}
		},
	},
	{
		name: "slow-disk", description: "the disk of a node writes VALUE of its earlier bytes/s", parameter: newPercentage(slowDiskPercentage),
		listFaults: func(r *region, value float64) []fault { return []fault{r.newSlowDisk(r.victims[0], value/100)} },
	},
	{
		name: "slow-link", description: "the packets from and to a node take VALUE longer", parameter: parameter{" ms", 50, 10_000},
		listFaults: func(r *region, value float64) []fault {
			return []fault{r.newNodeImpairment(r.victims[0], testbed.Impairment{Delay: convertMilliseconds(value)})}
		},
	},
	{
		name: "disk-and-link", description: "slow-disk=VALUE on one voter, and slow-link=50 on another", parameter: newPercentage(slowDiskPercentage),
		listFaults: func(r *region, value float64) []fault {
			return []fault{r.newSlowDisk(r.victims[0], value/100), r.newNodeImpairment(r.victims[1], testbed.Impairment{Delay: companionDelay})}
		},
	},
	{
		name: "disk-and-peers", description: "slow-disk=10 on one voter, and packets between the other two take VALUE longer",
		parameter: parameter{" ms", 20, 10_000},
		listFaults: func(r *region, value float64) []fault {
			impairment := testbed.Impairment{Delay: convertMilliseconds(value)}
			return []fault{r.newSlowDisk(r.victims[0], slowDiskPercentage/100), r.newLinkImpairment(r.victims[1], r.victims[2], impairment)}
		},
	},
	{
		name: "link-delay", description: "packets between two voters take VALUE longer", parameter: parameter{" ms", 50, 10_000},
		listFaults: func(r *region, value float64) []fault {
			return []fault{r.newLinkImpairment(r.victims[0], r.victims[1], testbed.Impairment{Delay: convertMilliseconds(value)})}
		},
	},
	{
		name: "node-loss", description: "a node loses VALUE of the packets that it sends and receives", parameter: newPercentage(5),
		listFaults: func(r *region, value float64) []fault {
			return []fault{r.newNodeImpairment(r.victims[0], testbed.Impairment{LossShare: value / 100})}
		},
	},
	{
		name: "link-loss", description: "the link between two voters loses VALUE of its packets each way", parameter: newPercentage(5),
		listFaults: func(r *region, value float64) []fault {
			return []fault{r.newLinkImpairment(r.victims[0], r.victims[1], testbed.Impairment{LossShare: value / 100})}
		},
	},
	{
		name: "client-cpu", description: "one of the three generators has VALUE of its CPU time", parameter: newPercentage(25),
		listFaults: func(r *region, value float64) []fault { return []fault{r.newGeneratorShortage(value / 100)} },
	},
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

// parseScenarios takes arguments of the form NAME or NAME=VALUE.
func parseScenarios(arguments []string) (selected []scenario, err error) {
	if len(arguments) == 0 {
		return nil, errors.New("no scenario is selected; -help lists the scenarios")
	}
	for _, argument := range arguments {
		name, value, hasValue := strings.Cut(argument, "=")
		index := slices.IndexFunc(scenarios, func(known scenario) bool { return known.name == name })
		if index < 0 {
			return nil, fmt.Errorf("%q is no scenario; flags must come first, and the scenarios are:\n%s", name, describeScenarios())
		}
		parsed := scenarios[index]
		parsed.label, parsed.value = argument, parsed.parameter.defaultValue
		if hasValue {
			if parsed.value, err = parsed.parameter.parseValue(value); err != nil {
				return nil, fmt.Errorf("scenario %s: %w", name, err)
			}
		}
		selected = append(selected, parsed)
	}
	return selected, nil
}

func (p parameter) parseValue(text string) (float64, error) {
	if p == (parameter{}) {
		return 0, fmt.Errorf("the value is %q, but it takes none", text)
	}
	value, err := strconv.ParseFloat(text, 64)
	if isInRange := value > 0 && value <= p.maxValue; err != nil || !isInRange {
		return 0, fmt.Errorf("the value is %q; it must be a number above 0 and at most %v", text, p.maxValue)
	}
	return value, nil
}

func describeScenarios() string {
	var text strings.Builder
	for _, described := range scenarios {
		name := described.name
		if described.parameter != (parameter{}) {
			name += fmt.Sprintf("=%v", described.parameter.defaultValue)
		}
		fmt.Fprintf(&text, "  %-20s%s\n", name, strings.Replace(described.description, "VALUE ", "VALUE"+described.parameter.unit+" ", 1))
	}
	return text.String()
}
