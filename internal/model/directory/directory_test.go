package directory

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

func newTestDirectory() *Directory {
	membership := Membership{Generation: 2, Voters: []ReplicaID{NewReplicaID(1, 1), NewReplicaID(2, 1)}, Learners: []ReplicaID{NewReplicaID(3, 2)}}
	return &Directory{
		ClusterID: "cluster", Version: 3, Retention: time.Hour, Root: membership,
		Nodes: []Node{{ID: 1, Name: "a", Region: "r", Retired: true}, {ID: 2, Name: "b", Region: "r"}, {ID: 3, Name: "a", Region: "r"}},
		Cells: []Cell{
			{ID: 2, Range: keyspace.Range{End: []byte("m\xff")}, Membership: membership},
			{ID: 3, Range: keyspace.Range{Start: []byte("m\xff")}, Membership: membership},
		},
	}
}

func TestLookupsAfterRoundTrip(t *testing.T) {
	decoded, err := Decode(newTestDirectory().Encode())
	if err != nil || !reflect.DeepEqual(decoded, newTestDirectory()) {
		t.Fatalf("decoded %+v, error %v", decoded, err)
	}
	for key, expected := range map[string]int{"": 0, "m": 0, "m\xff": 1, "\xff": 1} {
		if index := decoded.FindCellIndex([]byte(key)); index != expected {
			t.Errorf("key %q is in cell index %d, expected %d", key, index, expected)
		}
	}
	if decoded.FindNodeByName("a").ID != 3 || !slices.Equal(decoded.ListRegionNodes("r"), []NodeID{2, 3}) {
		t.Error("a lookup returned the retired node 1")
	}
	if decoded.GetNode(0) != nil || decoded.GetNode(4) != nil || decoded.GetMembership(9).Generation != 0 {
		t.Error("a lookup found an unknown ID")
	}
}

func TestDecodeRejectsInvalidDirectories(t *testing.T) {
	for expected, change := range map[string]func(*Directory){
		"positive retention":    func(d *Directory) { d.Retention = 0 },
		"has ID 7":              func(d *Directory) { d.Nodes[1].ID = 7 },
		"cell 2 leaves a gap":   func(d *Directory) { d.Cells = d.Cells[:1] },
		"cell 3 leaves a gap":   func(d *Directory) { d.Cells[1].Range.Start = []byte("n") },
		"ID 1 is reserved":      func(d *Directory) { d.Cells[0].ID = RootGroupID },
		"ID 2 is reserved":      func(d *Directory) { d.Cells[1].ID = 2 },
		"no voter":              func(d *Directory) { d.Root.Voters = nil },
		"unknown node":          func(d *Directory) { d.Nodes = d.Nodes[:2] },
		"one replica on node 2": func(d *Directory) { d.Root.Learners = []ReplicaID{NewReplicaID(2, 2)} },
	} {
		invalid := newTestDirectory()
		change(invalid)
		if _, err := Decode(invalid.Encode()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(newTestDirectory().Encode(), []byte("key"))
	f.Add([]byte{}, []byte{})
	f.Fuzz(func(t *testing.T, encoded, key []byte) {
		if decoded, err := Decode(encoded); err == nil && !decoded.Cells[decoded.FindCellIndex(key)].Range.Contains(key) {
			t.Fatalf("no cell of %s owns %q", encoded, key)
		}
	})
}

func FuzzReadMembership(f *testing.F) {
	f.Add(newTestDirectory().Root.AppendTo(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded := ReadMembership(codec.NewReader(encoded))
		reader := codec.NewReader(decoded.AppendTo(nil))
		if repeated := ReadMembership(reader); reader.Finish() != nil || !reflect.DeepEqual(repeated, decoded) {
			t.Fatalf("%v became %v", decoded, repeated)
		}
	})
}
