package state

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/policy"
)

const secondMicroseconds = int64(time.Second / time.Microsecond)

// horizonPrefixes has one prefix in each cell of newHorizonState.
var horizonPrefixes = []string{"a/", "key0000/", "key0001/", "key0002/"}

func newHorizonState() *State {
	cluster := newDirectory(len(horizonPrefixes))
	cluster.FeatureLevel = directory.FeatureLevelCrossCellTransactions
	cluster.Rules = []directory.Rule{{Region: "r", ReplicaCount: 3}}
	return New(cluster)
}

func newRuleChange(update policy.RuleUpdate) Change {
	return Change{Placement: &PlacementChange{UpdateRule: &update}}
}

func declareCrossCell(t *testing.T, root *State, prefix string) {
	t.Helper()
	change := newRuleChange(policy.RuleUpdate{Prefix: []byte(prefix), DeclaresCrossCell: true})
	assertEqual(t, "the code of the declaration", applyNewChange(t, root, root.Time, change), codeOK)
}

// reportPositions seals a cut at now with one position for each cell.
func reportPositions(t *testing.T, root *State, now int64, positions ...int64) *cut.Cut {
	t.Helper()
	var reports []cut.Report
	for index, position := range positions {
		reports = append(reports, cut.Report{Cell: directory.FirstCellID + directory.GroupID(index), Position: position})
	}
	return applyEntry(t, root, encodeReports(root, now, reports)).Cut
}

func TestHorizonWaitsForStragglerUntilItLags(t *testing.T) {
	const start = 100 * secondMicroseconds
	root := newHorizonState()
	assertEqual(t, "the horizon without declarations", reportPositions(t, root, start, start-2, start-1, 1, 1).Horizon, int64(0))
	declareCrossCell(t, root, horizonPrefixes[0])
	declareCrossCell(t, root, horizonPrefixes[1])
	assertEqual(t, "the first horizon", reportPositions(t, root, start, 0, 0, 2).Horizon, start-1)
	assertEqual(t, "the horizon of current cells", reportPositions(t, root, start, start, start+5).Horizon, start)
	now := start + 2*secondMicroseconds
	assertEqual(t, "the horizon with a slow cell", reportPositions(t, root, now, 0, now).Horizon, start)
	now++
	latest := reportPositions(t, root, now, 0, now)
	assertEqual(t, "the horizon with a lagging cell", latest.Horizon, now)
	assertEqual(t, "the reported positions", latest.Positions.Values, []int64{start, now, 2, 1})
	assertEqual(t, "the horizon after its return", reportPositions(t, root, now, now-10).Horizon, now)

	declareCrossCell(t, root, horizonPrefixes[2])
	reportPositions(t, root, now+10, now+10, now+10, now+10)
	declareCrossCell(t, root, horizonPrefixes[2])
	floor, _ := root.Directory.FindCrossCellFloor(keyspace.NewPrefixRange([]byte(horizonPrefixes[2])))
	assertEqual(t, "the revision floor", floor, now)
}

func TestCrossCellDeclarationCannotBeWithdrawn(t *testing.T) {
	root := newHorizonState()
	deletion := newRuleChange(policy.RuleUpdate{Prefix: []byte("a/b/"), IsDelete: true})
	declareCrossCell(t, root, "a/b/")
	assertEqual(t, "the code of a withdrawal", applyNewChange(t, root, 1, deletion), codeInvalid)
	declareCrossCell(t, root, "a/")
	assertEqual(t, "the declared keys", root.Directory.ListCrossCellKeys(), keyspace.Set{keyspace.NewPrefixRange([]byte("a/"))})
	assertEqual(t, "the code of a deletion within a declared prefix", applyNewChange(t, root, 1, deletion), codeOK)
	oversized := newRuleChange(policy.RuleUpdate{Prefix: make([]byte, 129), DeclaresCrossCell: true})
	assertEqual(t, "the code of a long prefix", applyNewChange(t, root, 1, oversized), codeInvalid)
}

func TestBothViewsAreMonotonicRetainedAndEncoded(t *testing.T) {
	for seed := range uint64(50) {
		random, root := rand.New(rand.NewPCG(seed, 0)), newHorizonState()
		cuts := []*cut.Cut{reportPositions(t, root, 1, 1, 1, 1, 1)}
		for range 60 {
			now := root.Time + random.Int64N(secondMicroseconds)
			positions := slices.Clone(root.Latest.Positions.Values)
			index := random.IntN(len(positions))
			positions[index] = max(positions[index]+1, now-random.Int64N(secondMicroseconds))
			cuts = append(cuts, reportPositions(t, root, now, positions...))
			switch random.IntN(12) {
			case 0:
				declareCrossCell(t, root, horizonPrefixes[index])
			case 1:
				applyEntry(t, root, root.EncodeFloorEntry(now, cuts[random.IntN(len(cuts))]))
			case 2:
				pin := &PinRequest{Name: string(rune('a' + len(root.Pins))), CutNumber: max(root.Floor.Number, 1)}
				pin.SetCut(root, cuts[pin.CutNumber-1])
				assertEqual(t, "the code of a pin of the oldest cut", applyNewChange(t, root, now, Change{CreatePin: pin}), codeOK)
			}
			root = reloadState(t, root)
		}
		checkSnapshotPositions(t, root, cuts)
		checkSegments(t, cuts)
	}
}

func checkSnapshotPositions(t *testing.T, root *State, cuts []*cut.Cut) {
	retention := root.BuildRetention()
	for index, current := range cuts[1:] {
		isRetained := current.Number >= root.Floor.Number || root.FindPinnedCut(current.Number) != nil
		for _, key := range append([]string{"b", "key0001"}, horizonPrefixes...) {
			for _, asReported := range []bool{false, true} {
				position := current.GetSnapshotPosition([]byte(key), asReported)
				if position < cuts[index].GetSnapshotPosition([]byte(key), asReported) ||
					position < current.Watermark || position > current.HighestPosition {
					t.Fatalf("key %q has position %d in cut %+v, after cut %+v", key, position, current, cuts[index])
				}
				if isRetained && !retention.IsRetained(keyspace.NewKeyRange([]byte(key)), position) {
					t.Fatalf("position %d of key %q in cut %d is not retained by %+v", position, key, current.Number, retention)
				}
			}
		}
	}
}

func checkSegments(t *testing.T, cuts []*cut.Cut) {
	builder := cut.NewSegmentBuilder(cuts[0])
	for _, expected := range cuts[1:] {
		if !builder.Append(expected) {
			builder = cut.NewSegmentBuilder(expected)
		}
		var decoded *cut.Cut
		err := builder.GetSegment().VisitFrom(expected.Number, func(current *cut.Cut) bool {
			decoded = current
			return true
		})
		assertEqual(t, "the error of the segment", err, nil)
		assertEqual(t, "the last cut of the segment", decoded, expected)
	}
}

// A cut would read one part of such a group at its horizon, and the other at the reported position.
func TestCrossCellDeclarationDividesNoKeyGroup(t *testing.T) {
	declarePrefix := func(prefix string) policy.RuleUpdate {
		return policy.RuleUpdate{Prefix: []byte(prefix), DeclaresCrossCell: true}
	}
	groups := policy.RuleUpdate{Prefix: []byte("t/"), GroupDepth: new(uint32(2))}
	declaredGroups := groups
	declaredGroups.DeclaresCrossCell = true
	namespacePrefix := "~cutline/etcd/r00/0123456789abcdef/"
	for name, test := range map[string]struct {
		first, second policy.RuleUpdate
		isValid       bool
	}{
		"a declaration inside a group":          {groups, declarePrefix("t/1/vm/"), false},
		"a group around a declaration":          {declarePrefix("t/1/vm/"), groups, false},
		"a declaration inside a namespace":      {groups, declarePrefix(namespacePrefix + "keys/a"), false},
		"a declaration of one group":            {groups, declarePrefix("t/1/"), true},
		"a declared group around a declaration": {declarePrefix("t/1/vm/"), declaredGroups, true},
		"a declaration inside a declared group": {declaredGroups, declarePrefix("t/1/vm/"), true},
	} {
		root := newHorizonState()
		assertEqual(t, "the code of the first rule", applyNewChange(t, root, 1, newRuleChange(test.first)), codeOK)
		code := applyNewChange(t, root, 1, newRuleChange(test.second))
		assertEqual(t, "the validity of "+name, code == codeOK, test.isValid)
	}
}

func TestCrossCellDeclarationRequiresAwaitedKeyGroups(t *testing.T) {
	root := newHorizonState()
	update := policy.RuleUpdate{Prefix: []byte("t/1/vm/"), DeclaresCrossCell: true}
	update.AwaitedGroupsVersion = new(root.Directory.KeyGroupsVersion)
	for _, depth := range []uint32{2, 0} {
		change := newRuleChange(policy.RuleUpdate{Prefix: []byte("t/"), GroupDepth: &depth})
		assertEqual(t, "the code of the group depth", applyNewChange(t, root, 1, change), codeOK)
	}
	isAccepted := applyNewChange(t, root, 1, newRuleChange(update)) == codeOK
	assertEqual(t, "the acceptance of an outdated version", isAccepted, false)
	update.AwaitedGroupsVersion = new(root.Directory.KeyGroupsVersion)
	assertEqual(t, "the code with the current version", applyNewChange(t, root, 1, newRuleChange(update)), codeOK)
}
