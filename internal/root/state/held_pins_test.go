package state

import (
	"fmt"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
)

func TestLostPinsKeepThePositionOfEachKey(t *testing.T) {
	newPart := func(name, start, end string, position int64, rootIndex uint64) HeldPin {
		return HeldPin{Name: name, Keys: keyspace.Range{Start: []byte(start), End: []byte(end)}, Position: position, RootIndex: rootIndex}
	}
	s := &State{Index: 5, Pins: []Pin{{Name: "known", AsOf: 3}, {Name: "reused", AsOf: 3}}}
	s.restorePins(s.selectLostPins(MergeHeldPins([]HeldPin{
		newPart("whole", "b", "", 7, 9), newPart("whole", "a", "b", 7, 4), newPart("whole", "c", "d", 7, 9),
		newPart("divided", "a", "b", 7, 9), newPart("divided", "c", "d", 7, 9), newPart("divided", "b", "c", 8, 9),
		newPart("known", "a", "b", 3, 9), newPart("reused", "a", "b", 7, 9), newPart("deleted", "a", "b", 7, 5),
	})))
	actual := ""
	for _, pin := range s.Pins {
		actual += fmt.Sprintf("%s:%s-%s@%d ", pin.Name, pin.Keys.Start, pin.Keys.End, pin.AsOf)
	}
	if expected := "divided#1:a-b@7 divided#2:c-d@7 divided#3:b-c@8 known:-@3 reused:a-b@7 whole:a-@7 "; actual != expected {
		t.Fatalf("the pins are %q; expected %q", actual, expected)
	}
}

func TestPartOfLostPinTakesNoNameOfOtherLostPin(t *testing.T) {
	s := new(State)
	s.restorePins(s.selectLostPins(MergeHeldPins([]HeldPin{
		{Name: "close", Keys: keyspace.Range{End: []byte("b")}, Position: 7, RootIndex: 1},
		{Name: "close", Keys: keyspace.Range{Start: []byte("b")}, Position: 8, RootIndex: 1},
		{Name: "close#1", Position: 9, RootIndex: 1},
	})))
	if index, isFound := s.findPinIndex("close#1"); !isFound || s.Pins[index].AsOf != 9 {
		t.Errorf("the pins are %+v; expected close#1 as of 9", s.Pins)
	}
}
