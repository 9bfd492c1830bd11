package sources

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// TestScripts runs the files in testdata. Their only command selects the sources of the keys from "a" to "z":
//
//	select [recorded=(FORK, ...)] [names=(NAME, ...)]
//	NAME running|abandoned|fenced [group=2] [keys=(a, z)] [epoch=0] [forks=(FORK, ...)] [log=(TERM, INDEX)] [revision=0] [lacks-history]
//
// A FORK is a letter and its LostAfter, as in A100, and concerns all keys.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			request := Request{Keys: newRange("a", "z"), Recorded: parseLineage(t, data, "recorded")}
			data.MaybeScanArgs(t, "names", &request.Names)
			for line := range strings.Lines(data.Input) {
				request.Candidates = append(request.Candidates, parseCandidate(t, line))
			}
			return formatSelection(Select(request))
		})
	})
}

func newRange(start, end string) keyspace.Range {
	return keyspace.Range{Start: []byte(start), End: []byte(end)}
}

func parseLineage(t *testing.T, data *datadriven.TestData, argumentName string) (lineage directory.Lineage) {
	var forks []string
	data.MaybeScanArgs(t, argumentName, &forks)
	for _, fork := range forks {
		lostAfter, err := strconv.ParseInt(fork[1:], 10, 64)
		if err != nil {
			t.Fatal(err)
		}
		lineage = append(lineage, directory.Fork{ID: directory.ForkID(fork[0]), Keys: newRange("a", "z"), LostAfter: lostAfter})
	}
	return lineage
}

func parseCandidate(t *testing.T, line string) *Candidate {
	name, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
	stateName, arguments, err := datadriven.ParseLine(rest)
	state, isKnown := map[string]State{"running": Running, "abandoned": Abandoned, "fenced": Fenced}[stateName]
	if err != nil || !isKnown {
		t.Fatalf("the line %q is invalid: %v", line, err)
	}
	data := &datadriven.TestData{CmdArgs: arguments}
	group, epoch, start, end := 2, 0, "a", "z"
	candidate := &Candidate{Name: name, State: state, Lineage: parseLineage(t, data, "forks"), LacksHistory: data.HasArg("lacks-history")}
	data.MaybeScanArgs(t, "group", &group)
	data.MaybeScanArgs(t, "epoch", &epoch)
	data.MaybeScanArgs(t, "keys", &start, &end)
	data.MaybeScanArgs(t, "log", &candidate.LastTerm, &candidate.LastIndex)
	data.MaybeScanArgs(t, "revision", &candidate.Revision)
	candidate.Group, candidate.Epoch, candidate.Keys = directory.GroupID(group), directory.Epoch(epoch), newRange(start, end)
	return candidate
}

func formatSelection(selection Selection) string {
	var text strings.Builder
	switch {
	case selection.Parts == nil:
		return "no source"
	case selection.Refusal != "":
		fmt.Fprintln(&text, "refused:", selection.Refusal)
		for _, choice := range selection.Choices {
			fmt.Fprintln(&text, "choice:", choice.Name)
		}
		return text.String()
	}
	for _, part := range selection.Parts {
		fmt.Fprintf(&text, "%s-%s: %s\n", part.Keys.Start, part.Keys.End, part.Source.Name)
	}
	for _, fork := range selection.UnknownForks {
		fmt.Fprintf(&text, "gives up: %c%d\n", rune(fork.ID), fork.LostAfter)
	}
	if selection.SharedRevision != 0 {
		fmt.Fprintln(&text, "shared revision:", selection.SharedRevision)
	}
	return text.String()
}
