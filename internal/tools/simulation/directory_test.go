package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// The victim falls back to a directory whose root replicas, and optionally whose
// regional peers, have all been replaced. It can then ask nobody for a newer one.
func TestNodeWithOutdatedDirectoryRecovers(t *testing.T) {
	for _, variant := range []struct{ isRegionReplaced, areAllReplaced, arePeersRestarted bool }{
		{}, {isRegionReplaced: true},
		{arePeersRestarted: true}, {isRegionReplaced: true, arePeersRestarted: true}, {areAllReplaced: true, arePeersRestarted: true},
	} {
		t.Run(fmt.Sprintf("%+v", variant), func(t *testing.T) {
			t.Parallel()
			c := StartCluster(t, Config{Seed: 1})
			c.StartLoad(100 * time.Millisecond)
			replaced := c.ListReplicaNodes(directory.RootGroupID)
			others := excludeNodes(c.ListRegionNodes(1), replaced...)
			victim := others[0]
			if variant.isRegionReplaced {
				replaced = slices.Concat(replaced, others[1:])
			}
			if variant.areAllReplaced {
				replaced = excludeNodes(c.Nodes, victim)
			}
			for _, wiped := range replaced {
				wiped.Kill()
				wiped.Machine.GetDisk().Wipe()
				wiped.Start()
				c.WaitUntil(RecoveryTimeout, wiped.Identity.Name+" is replaced", c.IsHealthy)
			}
			if variant.arePeersRestarted {
				// The victim saves what it has witnessed of each of the new nodes.
				c.requireSuccess(Await(c, func(done func(error)) {
					victim.GetRunning().Gateway.GetStatus(time.Second, func(_ *cutlinev1.Status, err error) { done(err) })
				}))
				c.Scheduler.RunFor(2 * time.Second)
			}
			victim.Kill()
			if variant.arePeersRestarted {
				// The victim then has to challenge nodes for which it has no address.
				restartNodes(excludeNodes(c.Nodes, victim)...)
			}
			for _, file := range victim.Machine.GetDisk().ListFiles() {
				if strings.HasSuffix(file.Path, "/directory") {
					c.requireSuccess(victim.Machine.GetDisk().FlipBit(file.Path, 0))
				}
			}
			victim.Start()
			c.WaitUntil(time.Second, "the victim runs", func() bool { return victim.GetRunning() != nil })
			if version := victim.GetRunning().GetDirectory().Version; version != directory.InitialVersion {
				c.Failf("the victim starts with directory version %d", version)
			}
			finishUnderLoad(c)
		})
	}
}
