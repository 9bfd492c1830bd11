package multiraft

import (
	"time"

	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// GroupOptions adapts the host to one group. The zero value suits a cell.
type GroupOptions struct {
	// SpansRegions selects the timeouts for voters in different regions, whatever the membership.
	SpansRegions bool
	// SilenceTimeout, unless it is 0, is the silence after which a leader whose node also answers no pings is
	// forgotten, although that node does not count as lost yet.
	SilenceTimeout time.Duration
	// RequiresClusterTime keeps a replica from campaigning while its node has no valid cluster time.
	RequiresClusterTime bool
	// HoldsOutput delays the messages and WAL writes that no commit waits for (held_output.go).
	HoldsOutput bool
	// DialsReplicas makes each voter keep a connection to every remote replica (Group.dialReplicas).
	DialsReplicas bool
	// PublishesEntries is set if an applied entry has effects outside its replica, even a fenced one. Such a
	// replica therefore does not apply its uncommitted entries (fence.go).
	PublishesEntries bool
	// AllowsSoleVoter lets the source of a recovery accept proposals before the group has a second voter.
	AllowsSoleVoter bool
	// ListChangedKeys, if set, appends the keys that proposal may change to keys. isComplete is false if the proposal may
	// have any other effect. Every read then waits for it, and only a leader commits it.
	ListChangedKeys func(proposal []byte, keys [][]byte) (_ [][]byte, isComplete bool)
	// IsOptionalFile, if set, selects the files without which a DegradableMachine can be loaded.
	IsOptionalFile func(checkpoint.File) bool
}
