package node

import (
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/network/transport"
)

func TestNodeIsLossyIfMostUsedLinksAre(t *testing.T) {
	var (
		lossy  = transport.PacketLoss{SentCount: 1000, LostCount: 10}
		intact = transport.PacketLoss{SentCount: 10_000, LostCount: 10}
		sparse = transport.PacketLoss{SentCount: 20, LostCount: 2}
		unused transport.PacketLoss
	)
	for _, test := range []struct {
		losses   []transport.PacketLoss
		expected string
	}{
		{[]transport.PacketLoss{lossy, lossy, intact, unused, unused}, "loses 1.0% of its packets to 2 of 3 peers"},
		{[]transport.PacketLoss{lossy, lossy, intact, intact}, ""},
		{[]transport.PacketLoss{lossy, unused}, ""},
		{[]transport.PacketLoss{sparse, sparse}, ""},
	} {
		if actual, _, _ := strings.Cut(describeLossyLinks(test.losses), ";"); actual != test.expected {
			t.Errorf("the warning for %v is %q; expected %q", test.losses, actual, test.expected)
		}
	}
}
