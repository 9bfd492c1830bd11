package replica

import (
	"math/rand/v2"
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/keylog"
)

// forwardWrite announces operation to the replica, as if it had been forwarded to node 1.
func (f *fixture) forwardWrite(operation *cutlinev1.Operation) *call {
	f.requestCount++
	id, forwarded := ForwardID{Node: 1, RequestID: uint64(f.requestCount)}, &call{t: f.t}
	f.forwarded[id] = Attempt{Operation: operation, Done: forwarded}
	f.writer.AwaitForwardedWrite(testCellID, operation, id)
	f.writer.SubmitWrites()
	f.runTasks()
	return forwarded
}

// applyAsFollower applies an entry of another leader.
func (f *fixture) applyAsFollower(operations ...*cutlinev1.Operation) {
	entry := cell.AppendEntryHeader(nil, f.now.Microseconds())
	for _, operation := range operations {
		commandStart := len(entry)
		entry = cell.AppendCommand(entry, operation)
		cell.EnableFingerprint(entry[commandStart:])
	}
	f.entries = append(f.entries, entry)
	f.applyEntries()
}

func newFollowerFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.isLeader = false
	f.forwarded = make(map[ForwardID]Attempt)
	return f
}

func TestFollowerAnswersForwardedWrites(t *testing.T) {
	f := newFollowerFixture(t)
	put, increment := f.newPut("c", "41"), f.newWrite(cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, "c", "")
	swap := f.newPut("c", "other")
	swap.IfRevision = new(int64(0))
	calls := []*call{f.forwardWrite(put), f.forwardWrite(increment), f.forwardWrite(swap)}
	f.applyAsFollower(f.newPut("d", "of another node"), put, increment, swap)
	f.checkCodes(succeeded, calls[:2]...)
	f.checkCodes(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, calls[2])
	if result := calls[1].result; result.Counter != 42 || result.Revision != f.now.Microseconds()+2 {
		t.Fatalf("the increment has the result {%v}; expected counter 42 at the third revision of the entry", result)
	}
}

func TestFollowerLeavesOtherOutcomesToTheLeader(t *testing.T) {
	for name, applyWrite := range map[string]func(f *fixture, put *cutlinev1.Operation){
		"another write with the request ID": func(f *fixture, put *cutlinev1.Operation) {
			other := put.CloneVT()
			other.Value = []byte("other")
			f.applyAsFollower(other)
		},
		"a passed deadline": func(f *fixture, put *cutlinev1.Operation) {
			f.now *= 2
			f.applyAsFollower(put)
		},
		"a new term, which may be that of a forced recovery": func(f *fixture, put *cutlinev1.Operation) {
			f.replica.HandleLeadershipChange()
			f.applyAsFollower(put)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFollowerFixture(t)
			put := f.newPut("c", "value")
			forwarded := f.forwardWrite(put)
			if applyWrite(f, put); forwarded.result != nil {
				t.Fatalf("the follower has answered with {%v}", forwarded.result)
			}
		})
	}
}

func TestFollowerAnswersWritesInAnyOrderBehindRefusedOnes(t *testing.T) {
	f := newFollowerFixture(t)
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 200 {
		f.forwardWrite(f.newPut("c", "refused"))
		var puts []*cutlinev1.Operation
		var calls []*call
		for range 1 + random.IntN(600) {
			puts = append(puts, f.newPut("c", "value"))
			calls = append(calls, f.forwardWrite(puts[len(puts)-1]))
		}
		if round%10 == 0 {
			f.advanceTime(awaitedSweepInterval)
		}
		random.Shuffle(len(puts), func(first, second int) { puts[first], puts[second] = puts[second], puts[first] })
		f.applyAsFollower(puts...)
		f.checkCodes(succeeded, calls...)
	}
}

func TestFollowerForgetsRefusedWrites(t *testing.T) {
	f := newFollowerFixture(t)
	for range maxAwaitedWrites + 1 {
		f.forwardWrite(f.newPut("c", "refused"))
	}
	var counts []int
	for range 2 {
		f.advanceTime(awaitedSweepInterval)
		counts = append(counts, len(f.replica.forwarded.awaited))
	}
	if expected := []int{maxAwaitedWrites, 0}; !slices.Equal(counts, expected) {
		t.Fatalf("the follower awaits %v writes after each sweep; expected %v", counts, expected)
	}
}

func TestOnlyPlainGetsSkipEntries(t *testing.T) {
	f := newFixture(t)
	bounded := newGet("c")
	bounded.AfterRevision = 1
	f.submitOperations(newGet("c"), bounded,
		&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: []byte("c"), End: []byte("d")},
		&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DESCRIBE_CELL, Key: []byte("c")})
	expected := []keylog.Hash{keylog.HashKey([]byte("c")), keylog.AllKeys, keylog.AllKeys, keylog.AllKeys}
	if !slices.Equal(f.confirmedKeys, expected) {
		t.Fatalf("the reads depend on the keys %v; expected %v", f.confirmedKeys, expected)
	}
}
