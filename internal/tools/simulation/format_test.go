package simulation

import (
	"fmt"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

// TestNodesStopAtNewerEntry commits an entry that only a later release could apply.
func TestNodesStopAtNewerEntry(t *testing.T) {
	for name, getID := range map[string]func(*scenario) directory.GroupID{
		"cell": func(s *scenario) directory.GroupID { return s.cell.ID },
		"root": func(*scenario) directory.GroupID { return rootID },
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, scenarioOptions{}, func(s *scenario) {
				id := getID(s)
				leader, _ := s.getRoles(id)
				for _, member := range s.Nodes {
					member.MayFail = true
				}
				s.invariants.hasUnsupportedEntry = true
				group := leader.GetGroup(id)
				group.GetLoop().Post(func() {
					if err := group.Propose([]byte{100, 0}); err != nil {
						s.Failf("propose: %v", err)
					}
				})
				// A node that skipped the entry would go on.
				s.stepUntil(failoverTimeout, "a majority has stopped at the entry", func() bool {
					return s.countLogLines("stops: apply entry", fmt.Sprintf("of group %d", id), "unsupported format version", "100") >= 2
				})
			})
		})
	}
}
