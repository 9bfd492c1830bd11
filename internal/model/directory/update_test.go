package directory

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
)

func newMembership(generation uint32, firstNode, nodeCount int) Membership {
	membership := Membership{Generation: generation}
	for offset := range 3 {
		membership.Voters = append(membership.Voters, NewReplicaID(NodeID((firstNode+offset)%nodeCount+1), generation))
	}
	return membership
}

func newNode(id int) Node {
	name := fmt.Sprintf("r00-n%04d", id)
	return Node{ID: NodeID(id), DiskID: fmt.Sprintf("%032x", id), Name: name, Region: "r00", Zone: "z0", PeerAddress: name + ":7401", ClientAddress: name + ":7400"}
}

func formatBoundary(number int) []byte {
	return fmt.Appendf(nil, "vm/r00/%08d/placements/%012d", number, number)
}

func newLargeDirectory(nodeCount, cellCount int) *Directory {
	d := &Directory{ClusterID: "test", Version: InitialVersion, Retention: time.Hour, Root: newMembership(1, 0, nodeCount)}
	for index := range nodeCount {
		d.Nodes = append(d.Nodes, newNode(index+1))
	}
	d.Cells = []Cell{{ID: FirstCellID, Range: keyspace.Range{}, Region: "r00", Membership: d.Root}}
	for index := 1; index < cellCount; index++ {
		d.InsertCell(formatBoundary(1000*index), FirstCellID+GroupID(index), newMembership(1, index, nodeCount))
	}
	return d
}

// splitRandomCell returns the next version of previous.
func splitRandomCell(previous *Directory, random *rand.Rand) *Directory {
	next := previous.Clone()
	next.Version++
	key := fmt.Appendf(formatBoundary(random.IntN(1000*len(next.Cells))), "-%d", next.Version)
	next.Cells[next.FindCellIndex(key)].Generation++
	next.InsertCell(key, FirstChildID+GroupID(next.Version), newMembership(1, 0, len(next.Nodes)))
	return next
}

func TestUpdatesReproduceEveryVersion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var index UpdateIndex
	versions, updateCount := []*Directory{newLargeDirectory(4, 3)}, 0
	for range 400 {
		previous := versions[len(versions)-1]
		next := previous.Clone()
		next.Version++
		switch random.IntN(7) {
		case 0:
			next = splitRandomCell(previous, random)
		case 1:
			next.Cells[random.IntN(len(next.Cells))].Membership = newMembership(uint32(next.Version), random.IntN(9), len(next.Nodes))
		case 2:
			next.Nodes = append(next.Nodes, newNode(len(next.Nodes)+1))
		case 3:
			// This and the next change can return to an earlier value.
			next.Nodes[0].Retired = !next.Nodes[0].Retired
		case 4, 5:
			next.Access = changeRandomPrincipals(next.Access, random)
		default:
			next.Retention = 3*time.Hour - next.Retention
		}
		if versions = append(versions, next); random.IntN(3) == 0 {
			continue
		}
		base := versions[max(0, len(versions)-2-random.IntN(8))]
		baseEncoding, encoded := base.Encode(), index.Encode(next, base.Version)
		decoded, err := DecodeUpdate(encoded, base)
		if err != nil || !bytes.Equal(decoded.Encode(), next.Encode()) || !bytes.Equal(base.Encode(), baseEncoding) {
			t.Fatalf("the update from version %d to %d has the error %v, gives another directory or changes its base", base.Version, next.Version, err)
		}
		if encoded[0] == updateFormat {
			updateCount++
		}
	}
	if updateCount < 100 {
		t.Fatalf("only %d encodings were updates", updateCount)
	}
}

func TestUpdateOfLargeDirectoryIsSmall(t *testing.T) {
	var index UpdateIndex
	base := newLargeDirectory(1000, 2400)
	wholeBytes := len(index.Encode(base, 0))
	updateBytes := len(index.Encode(splitRandomCell(base, rand.New(rand.NewPCG(1, 0))), base.Version))
	if t.Logf("a split takes %d bytes, and the directory %d", updateBytes, wholeBytes); updateBytes > 1000 {
		t.Fatal("expected at most 1,000 bytes")
	}
}

func FuzzDecodeUpdate(f *testing.F) {
	var index UpdateIndex
	base := newLargeDirectory(4, 3)
	f.Add(index.Encode(base, 0))
	f.Add(index.Encode(splitRandomCell(base, rand.New(rand.NewPCG(1, 0))), base.Version))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := DecodeUpdate(encoded, base); err == nil {
			if _, err := Decode(decoded.Encode()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// BenchmarkDirectorySync measures one split at 1,000 nodes and 2,400 cells.
func BenchmarkDirectorySync(b *testing.B) {
	base := newLargeDirectory(1000, 2400)
	next := splitRandomCell(base, rand.New(rand.NewPCG(1, 0)))
	var index UpdateIndex
	index.Encode(base, 0)
	for name, baseVersion := range map[string]uint64{"whole": 0, "update": base.Version} {
		encoded := index.Encode(next, baseVersion)
		b.Run("decode/"+name, func(b *testing.B) {
			for b.Loop() {
				if _, err := DecodeUpdate(encoded, base); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(encoded)), "message-bytes")
		})
	}
	b.Run("index", func(b *testing.B) {
		for b.Loop() {
			next = next.Clone()
			next.Version++
			index.Encode(next, next.Version-1)
		}
	})
}

// changeRandomPrincipals changes or adds two principals, of at most 20.
func changeRandomPrincipals(previous Access, random *rand.Rand) Access {
	next := Access{Version: previous.Version + 1, Principals: slices.Clone(previous.Principals)}
	selectPrincipal := func() *Principal {
		index := min(random.IntN(20), len(next.Principals))
		if index == len(next.Principals) {
			next.Principals = append(next.Principals, Principal{Name: fmt.Sprint("p", index)})
		}
		return &next.Principals[index]
	}
	level := AccessRead + 2*AccessLevel(random.IntN(2))
	grants := []Grant{{Prefix: []byte("0"), Level: level}, {Prefix: []byte("1"), Level: level}}
	selectPrincipal().Grants = grants[random.IntN(2):]
	selectPrincipal().Rate = 1 + random.Uint32N(2)
	return next
}
