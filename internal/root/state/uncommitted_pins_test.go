package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestRecoveryKeepsUncommittedPinsOfCommittedSnapshots(t *testing.T) {
	source := newStrictState(1)
	sealCut := func(root *State, now int64) []byte {
		entry := new(ReportEncoder).EncodeEntry(root, now, []cut.Report{{Cell: directory.FirstCellID, Position: now}})
		applyEntry(t, root, entry)
		return slices.Clone(entry)
	}
	sealCut(source, 100)
	assertEqual(t, "the committed pin", applyNewChange(t, source, 100, Change{CreatePin: &PinRequest{Name: "original", AsOf: 50}}), codeOK)
	majority := *source
	uncommitted := [][]byte{sealCut(&majority, 200)}
	buildCutPin := func(name string, pinned *cut.Cut) Change {
		request := &PinRequest{Name: name, CutNumber: pinned.Number}
		request.SetCut(source, pinned)
		return Change{CreatePin: request}
	}
	for index, change := range []Change{
		buildCutPin("committed", source.Latest), buildCutPin("uncommitted", majority.Latest),
		{CreatePin: &PinRequest{Name: "copy", SourcePin: "original"}}, {DeletePin: new("original")},
		// The second creation has failed in the lost root.
		{CreatePin: &PinRequest{Name: "latest"}}, {CreatePin: &PinRequest{Name: "latest", AsOf: 60}},
		{CreatePin: &PinRequest{Name: "reused"}}, {DeletePin: new("reused")}, {CreatePin: &PinRequest{Name: "reused", AsOf: 70}},
	} {
		change.ID = RequestID{0, uint64(index)}
		uncommitted = append(uncommitted, EncodeChangeEntry(200, &change))
	}
	uncommitted = slices.DeleteFunc(uncommitted, func(entry []byte) bool { return !IsIndependentOfCuts(entry) })
	actual := ""
	for _, pin := range startNextEpoch(t, *source, source.Directory, uncommitted...).Pins {
		actual += fmt.Sprintf("%s:%d@%d ", pin.Name, pin.CutNumber, pin.AsOf)
	}
	assertEqual(t, "the pins", actual, "committed:1@0 copy:0@50 reused:0@70 ")
}
