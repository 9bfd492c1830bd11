package feed

import (
	"fmt"
	"math"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func TestResponseWithPreviousRowsFitsDefaultLimitOfGRPC(t *testing.T) {
	const defaultLimitBytes, changeCount = 4 << 20, 3
	s, value := &subscription{consumer: &consumer{hub: new(Hub)}}, make([]byte, cutlinev1.MaxValueBytes)
	c := &cursor{subscription: s, position: 1, limit: math.MaxInt64}
	s.cursors = []*cursor{c}
	for index := range changeCount {
		change := &cutlinev1.Change{Key: formatKey(index), Revision: 1, Previous: &cutlinev1.Row{Value: value}}
		if index == changeCount-1 {
			change.Value = value
		}
		c.addChange(change)
	}
	deliveredCount := 0
	for hasMore := true; hasMore; {
		var update cutlinev1.WatchUpdate
		update.Changes, hasMore = s.takeChanges(nil, s.getFrontier(), new(512<<10))
		if deliveredCount += len(update.Changes); update.SizeVT() > defaultLimitBytes {
			t.Fatalf("a response with %d changes has %d bytes", len(update.Changes), update.SizeVT())
		}
	}
	if deliveredCount != changeCount {
		t.Errorf("%d of %d changes were delivered", deliveredCount, changeCount)
	}
}

func TestTokenWithinCutHoldsPositionsOfEachCrossCellPrefix(t *testing.T) {
	cluster := &directory.Directory{ClusterID: "cluster"}
	const prefixCount = 1000
	for index := range prefixCount {
		keys := keyspace.NewPrefixRange(fmt.Appendf(nil, "tenants/%03d/quota/", index))
		cluster.Rules = append(cluster.Rules, directory.Rule{Prefix: keys.Start, CrossCell: new(directory.CrossCellDeclaration)})
	}
	if limit := computeMaxTokenParts(cluster, 0); limit <= 2*prefixCount {
		t.Errorf("a token may have %d parts; a position within a cut needs %d", limit, 2*prefixCount+1)
	}
}
