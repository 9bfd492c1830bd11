package health

import (
	"slices"
	"testing"
	"time"
)

func TestStatusNamesSlowNodeOrLink(t *testing.T) {
	newLinkReport := func(link SlowLink) Report { return Report{Speed: Speed{SlowLinks: []SlowLink{link}}} }
	for name, test := range map[string]struct {
		reports          map[string]Report
		expectedCause    string
		expectedWarnings []string
	}{
		"both ends report one link": {
			reports:          map[string]Report{"a": newLinkReport(SlowLink{Peer: "b"}), "b": newLinkReport(SlowLink{Peer: "a", LossRatio: 0.05})},
			expectedWarnings: []string{"packet loss slows link a to b (5.0%)"},
		},
		"a delayed link": {
			reports:          map[string]Report{"c": newLinkReport(SlowLink{Peer: "a", RoundTrip: 40 * time.Millisecond})},
			expectedWarnings: []string{"link delay slows link a to c (round trip 40.0ms)"},
		},
		"a slow node explains its links": {
			reports:       map[string]Report{"a": newLinkReport(SlowLink{Peer: "b"}), "b": {Speed: Speed{SlowCause: CauseDisk}}},
			expectedCause: "disk",
		},
		"a silent node explains its links": {reports: map[string]Report{"a": newLinkReport(SlowLink{Peer: "d", LossRatio: 1})}},
		"a slow node of release 0.5": {
			reports:       map[string]Report{"b": {Warnings: []NodeWarning{{Kind: KindSlow, Message: "is slow"}}}},
			expectedCause: "unknown", expectedWarnings: []string{"node b is slow"},
		},
	} {
		observation := newHealthyObservation()
		for node, report := range test.reports {
			observation.Reports[node] = report
		}
		observation.AddWarnings()
		status := observation.Status
		if cause := status.Nodes[1].SlowCause; cause != test.expectedCause || !slices.Equal(status.Warnings, test.expectedWarnings) {
			t.Errorf("%s: b has the cause %q, and the warnings are %q; expected %q and %q", name, cause, status.Warnings, test.expectedCause, test.expectedWarnings)
		}
	}
}
