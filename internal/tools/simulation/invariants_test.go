package simulation

import (
	"fmt"
	"strings"
	"testing"
)

// reportedFailure is the panic of a panickingReporter.
type reportedFailure string

type panickingReporter struct{}

func (panickingReporter) Fatalf(format string, arguments ...any) {
	panic(reportedFailure(fmt.Sprintf(format, arguments...)))
}

// requireFailure requires that run fails the run of c with a message that contains expected.
func requireFailure(t *testing.T, c *Cluster, expected string, run func()) {
	t.Helper()
	c.reporter = panickingReporter{}
	defer func() {
		cause := recover()
		if message, _ := cause.(reportedFailure); !strings.Contains(string(message), expected) {
			t.Fatalf("the run ended with %v; expected a failure that contains %q", cause, expected)
		}
	}()
	run()
}

func TestRootEntryThatCannotBeAppliedFailsRun(t *testing.T) {
	t.Parallel()
	c := StartCluster(t, Config{Seed: 1, RegionCount: 1})
	nextIndex := uint64(len(c.invariants.groups[rootID].entries)) + 2
	requireFailure(t, c, "unsupported format version", func() {
		c.invariants.checkEntry(c.Nodes[0], rootID, nextIndex, c.GetTerm(rootID), []byte{100, 0})
	})
}
