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
	actual := formatPins(s)
	if expected := "divided#1:a-b@7 divided#2:c-d@7 divided#3:b-c@8 known:-@3 reused:a-b@7 whole:a-@7 "; actual != expected {
		t.Fatalf("the pins are %q; expected %q", actual, expected)
	}
}

func TestPartsOfLostPinTakeNoNameOfOtherPin(t *testing.T) {
	s := &State{Pins: []Pin{{Name: "close#3", AsOf: 6}}}
	s.restorePins(s.selectLostPins(MergeHeldPins([]HeldPin{
		{Name: "close", Keys: keyspace.Range{End: []byte("b")}, Position: 7, RootIndex: 1},
		{Name: "close", Keys: keyspace.Range{Start: []byte("b")}, Position: 8, RootIndex: 1},
		{Name: "close#1", Position: 9, RootIndex: 1},
	})))
	if actual, expected := formatPins(s), "close#1:-@9 close#2:-b@7 close#3:-@6 close#4:b-@8 "; actual != expected {
		t.Errorf("the pins are %q; expected %q", actual, expected)
	}
}

func TestRenumberedLostPinReplacesEarlierPinWithItsName(t *testing.T) {
	s := &State{Pins: []Pin{{Name: "close", AsOf: 5}, {Name: "close#1", AsOf: 6}}}
	s.restorePins(s.selectLostPins(MergeHeldPins([]HeldPin{
		{Name: "close", Keys: keyspace.Range{End: []byte("b")}, Position: 7, RootIndex: 1},
		{Name: "close", Keys: keyspace.Range{Start: []byte("b")}, Position: 8, RootIndex: 1},
	})))
	if actual, expected := formatPins(s), "close:-b@7 close#1:-@6 close#2:b-@8 "; actual != expected {
		t.Errorf("the pins are %q; expected %q", actual, expected)
	}
}

func formatPins(s *State) (formatted string) {
	for _, pin := range s.Pins {
		formatted += fmt.Sprintf("%s:%s-%s@%d ", pin.Name, pin.Keys.Start, pin.Keys.End, pin.AsOf)
	}
	return formatted
}
