package directory

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// changeDirectory returns the version after previous, with the changes of modify.
func changeDirectory(previous *Directory, modify func(next *Directory)) *Directory {
	next := previous.Clone()
	next.Version++
	modify(next)
	return next
}

func addNamespace(previous *Directory, name string, id uint64, state NamespaceState) *Directory {
	return changeDirectory(previous, func(next *Directory) {
		next.SetNamespace(Namespace{Name: name, Region: "r00", ID: id, State: state})
	})
}

func deleteNamespace(previous *Directory, id uint64) *Directory {
	return changeDirectory(previous, func(next *Directory) { next.RemoveNamespace(id) })
}

func formatNamespaces(d *Directory) string {
	var parts []string
	for _, namespace := range d.Namespaces {
		parts = append(parts, fmt.Sprintf("%s=%d:%d", namespace.Name, namespace.ID, namespace.State))
	}
	return strings.Join(parts, " ")
}

func TestUpdatesReproduceNamespaces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var index UpdateIndex
	versions := []*Directory{newLargeDirectory(4, 3)}
	for id := uint64(1); id < 600; id++ {
		previous := versions[len(versions)-1]
		name := fmt.Sprint("n", random.IntN(30))
		next := addNamespace(previous, name, id, NamespaceState(1+random.IntN(3)))
		if existing := previous.FindNamespace(name); existing != nil && random.IntN(4) == 0 {
			next = deleteNamespace(previous, existing.ID)
		}
		versions = append(versions, next)
		if random.IntN(3) == 0 {
			continue // The index also misses versions.
		}
		base := versions[max(0, len(versions)-2-random.IntN(8))]
		decoded, err := DecodeUpdate(index.Encode(next, base.Version), base)
		if err != nil || !bytes.Equal(decoded.Encode(), next.Encode()) {
			t.Fatalf("the update from version %d to %d differs, with the error %v", base.Version, next.Version, err)
		}
	}
}

func TestUpdateHoldsOnlyTheNewNamespace(t *testing.T) {
	base := newLargeDirectory(4, 3)
	for id := range uint64(2000) {
		base = addNamespace(base, fmt.Sprint("n", id), id+1, NamespaceOpen)
	}
	var index UpdateIndex
	index.Encode(base, 0)
	if update := index.Encode(addNamespace(base, "new", 5000, NamespaceOpen), base.Version); len(update) > 200 {
		t.Errorf("the update has %d bytes", len(update))
	}
}

func TestLostChangesRestoreNamespaces(t *testing.T) {
	common := newLargeDirectory(4, 3)
	common.Access.Principals = []Principal{{Name: "stale"}, {Name: "changed"}}
	for id, name := range []string{"kept", "removed", "deleted-earlier"} {
		common = addNamespace(common, name, uint64(id+1), NamespaceOpen)
	}
	common = addNamespace(common, "loaded", 4, NamespaceLoading)

	superseded := addNamespace(deleteNamespace(common, 2), "loaded", 4, NamespaceOpen)
	superseded = addNamespace(addNamespace(superseded, "created", 5, NamespaceOpen), "taken", 6, NamespaceOpen)
	superseded.Access.Principals = []Principal{
		{Name: "stale", DefaultNamespace: NamespaceSelection{Name: "created", Version: 7}},
		{Name: "changed", DefaultNamespace: NamespaceSelection{Name: "created", Version: 8}},
	}
	recovered := addNamespace(deleteNamespace(common, 3), "taken", 7, NamespaceOpen)
	recovered.Version = 1000
	recovered.Access.Principals = slices.Clone(common.Access.Principals)
	recovered.Access.Principals[1].DefaultNamespace = NamespaceSelection{Name: "kept", Version: 1001}

	lost := recovered.FindLostChanges(superseded)
	merged := changeDirectory(recovered, func(next *Directory) { next.MergeLostChanges(lost) })
	const expected = "created=5:2 kept=1:2 loaded=4:2 lost-0000000000000006=6:2 removed=2:3 taken=7:2"
	if actual := formatNamespaces(merged); actual != expected {
		t.Errorf("the namespaces are %s; expected %s", actual, expected)
	}
	if principals := merged.Access.Principals; principals[0].DefaultNamespace.Name != "created" ||
		principals[1].DefaultNamespace.Name != "kept" || merged.Access.Version == recovered.Access.Version {
		t.Errorf("the access rules are %+v", merged.Access)
	}

	// A second node reports the same changes after the deletion of a merged namespace, and after many more.
	later := deleteNamespace(merged, 5)
	for id := range uint64(maxNamespaceRemovalCount + 1) {
		if later.Clone().MergeLostChanges(lost) {
			t.Fatalf("a repeated report has an effect after %d further removals", id)
		}
		later = deleteNamespace(later, 100+id)
	}
}

func TestRegionSegmentFollowsRules(t *testing.T) {
	d := &Directory{Rules: []Rule{{Region: "r00"}, {Prefix: keyspace.BuildNamespaceRegionPrefix("moved"), Region: "r00"}}}
	d.SetNamespace(Namespace{Name: "restored", Region: "inherited"})
	for region, expected := range map[string]string{
		"r00": "r00", "r01": "r01", "moved": "moved~2", "inherited": "inherited~2", "eu/west": "eu_west",
		strings.Repeat("x", 100): strings.Repeat("x", maxRegionSegmentBytes),
	} {
		segment := d.SelectRegionSegment(region)
		parsed, id, isValid := keyspace.ParseNamespacePrefix((&Namespace{Region: segment, ID: 1 << 63}).GetPrefix())
		if segment != expected || parsed != segment || id != 1<<63 || !isValid {
			t.Errorf("region %q has the segment %q, parsed as %q; expected %q", region, segment, parsed, expected)
		}
	}
}

func TestLostChangesRestoreReusedNameAndDefaultOfLostPrincipal(t *testing.T) {
	// The earlier level is that of stored logs, which must replay unchanged.
	for level, expected := range map[FeatureLevel]string{
		FeatureLevelAuditLog:       "acme=1:3 lost-0000000000000002=2:2 []",
		FeatureLevelCorrectedApply: "acme=2:2 lost-0000000000000001=1:3 [tenant:acme]",
	} {
		recovered := newLargeDirectory(4, 3)
		recovered.FeatureLevel = level
		recovered = addNamespace(recovered, "acme", 1, NamespaceOpen)
		superseded := addNamespace(deleteNamespace(recovered, 1), "acme", 2, NamespaceOpen)
		superseded.Access.Principals = []Principal{{Name: "tenant", DefaultNamespace: NamespaceSelection{Name: "acme", Version: 7}}}
		lost := recovered.FindLostChanges(superseded)
		for range 2 {
			recovered = changeDirectory(recovered, func(next *Directory) { next.MergeLostChanges(lost) })
			var defaults []string
			for _, principal := range recovered.Access.Principals {
				defaults = append(defaults, principal.Name+":"+principal.DefaultNamespace.Name)
			}
			if actual := fmt.Sprint(formatNamespaces(recovered), " ", defaults); actual != expected {
				t.Errorf("level %d has the namespaces and defaults %s; expected %s", level, actual, expected)
			}
		}
	}
}
