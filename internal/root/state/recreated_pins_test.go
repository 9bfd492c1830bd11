package state

import (
	"fmt"
	"testing"
	"time"
)

func TestRecoveryRemovesExpiryOfPinThatMayHaveBeenRecreated(t *testing.T) {
	root := newStrictState(2)
	sealCutAt(t, root, 100)
	for _, request := range []PinRequest{
		{Name: "cut"}, {Name: "known", AsOf: 50}, {Name: "temporary", AsOf: 50, IsTemporary: true}, {Name: "time", AsOf: 50},
	} {
		request.TTL = time.Millisecond
		assertEqual(t, request.Name, applyNewChange(t, root, 100, Change{CreatePin: &request}), codeOK)
	}
	var held []HeldPin
	for _, pin := range root.Pins {
		positions := pin.listViews()[0].Positions
		part := HeldPin{Name: pin.Name, Keys: positions.GetRange(0), Position: positions.Values[0], RootIndex: root.Index + 2}
		if pin.Name == "known" {
			part.RootIndex = root.Index
		}
		held = append(held, part)
	}
	first := (root.Directory.Root.GetEpoch() + 1).NewMembership(root.Directory.Root.Voters[0])
	for _, entry := range root.BuildEpochEntries(first, root.Directory, held, nil, 0, 0) {
		applyEntry(t, root, entry)
	}
	actual := ""
	for _, pin := range reloadState(t, root).Pins {
		actual += fmt.Sprintf("%s:%d@%d-%d ", pin.Name, pin.CutNumber, pin.AsOf, pin.ExpiresAt)
	}
	assertEqual(t, "the pins", actual, "cut:1@0-0 known:0@50-1100 temporary:0@50-1100 time:0@50-0 ")
}
