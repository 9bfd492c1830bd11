package node

import (
	"time"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/cutlog"
)

// rootSilenceTimeout covers the interval of heartbeats and one retransmission. It is below the
// timeout of a remote peer, because all cuts wait for the election.
const rootSilenceTimeout = 700 * time.Millisecond

// getGroupOptions implements multiraft.Config.GetOptions.
func getGroupOptions(group directory.GroupID) multiraft.GroupOptions {
	if group != directory.RootGroupID {
		return multiraft.GroupOptions{ListChangedKeys: cell.ListChangedKeys}
	}
	return multiraft.GroupOptions{
		SpansRegions:   true,
		SilenceTimeout: rootSilenceTimeout,
		// A root voter can have a majority but no regional peer to validate its clock. It
		// could then propose nothing, and would keep the leadership from those that can.
		RequiresClusterTime: true,
		PublishesEntries:    true,
		DialsReplicas:       true,
		HoldsOutput:         true,
		// The nodes for further voters join through the root.
		AllowsSoleVoter: true,
		// A damaged file of the audit log must not disqualify the last replica as a source.
		IsOptionalFile: cutlog.IsAttachedFile,
	}
}
