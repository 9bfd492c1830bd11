package state

import (
	"testing"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestSplitsAddRangesInOrder(t *testing.T) {
	const parent, child, grandchild = directory.FirstCellID, directory.FirstChildID, directory.FirstChildID + 1
	root := New(newDirectory(2))
	membership := root.Directory.Root
	first := directory.Split{Parent: parent, Generation: 1, Key: []byte("f"), Child: child, Membership: membership, Revision: 20}
	second := directory.Split{Parent: parent, Generation: 2, Key: []byte("c"), Child: child + 2, Membership: membership, Revision: 30}
	ofChild := directory.Split{Parent: child, Generation: 1, Key: []byte("h"), Child: grandchild, Membership: membership, Revision: 40}
	recordSplits := func(splits ...directory.Split) Outcome {
		return applyEntry(t, root, EncodeChangeEntry(50, &Change{Splits: &splits}))
	}
	encodeEntry := func(reports ...cut.Report) []byte { return new(ReportEncoder).EncodeEntry(root, 50, reports) }

	// A report from after a split says nothing about the keys of the child.
	assertEqual(t, "entry of an early report", encodeEntry(cut.Report{Cell: parent, Generation: 1, Position: 25}), []byte(nil))
	pipelined := encodeEntry(cut.Report{Cell: parent, Position: 10}, cut.Report{Cell: parent + 1, Position: 5})
	for _, early := range []directory.Split{second, ofChild} {
		outcome := recordSplits(early)
		assertEqual(t, "error of an early split", outcome.Result.Error.GetCode(), codeInvalid)
		assertEqual(t, "cut of an early split", outcome.Cut, (*cut.Cut)(nil))
	}
	assertEqual(t, "positions after two splits", recordSplits(first, second).Cut.Positions.Values, []int64{30, 30, 20, 0})
	assertEqual(t, "positions after an older entry", applyEntry(t, root, pipelined).Cut.Positions.Values, []int64{30, 30, 20, 5})
	repeated := recordSplits(first, second)
	assertEqual(t, "result of a repetition", []any{repeated.Result.Error.GetCode(), repeated.Cut}, []any{codeOK, (*cut.Cut)(nil)})

	reused := ofChild
	reused.Child = second.Child
	assertEqual(t, "error of a reused ID", recordSplits(reused).Result.Error.GetCode(), codeInvalid)
	root = reloadState(t, root)
	recordSplits(ofChild)
	applyEntry(t, root, encodeEntry(cut.Report{Cell: grandchild, Position: 45}, cut.Report{Cell: parent, Generation: 2, Position: 35}))
	root = reloadState(t, root)
	assertEqual(t, "positions", root.Latest.Positions.Values, []int64{35, 30, 40, 45, 5})
	assertEqual(t, "starts", root.Latest.Positions.Starts[1:], [][]byte{[]byte("c"), []byte("f"), []byte("h"), []byte("key0000")})
	assertEqual(t, "cut number", root.Latest.Number, uint64(4))
}
