package peer

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

// The diverged root has the higher epoch, so the directory would never reach the version of its reply.
func TestReplyOfDivergedRootIsDroppedWithAdoptedRecovery(t *testing.T) {
	e, sender := new(Endpoint), new(peerState)
	e.directory.Store(&directory.Directory{Version: 1})
	e.recordRecoveryReply(sender, 3*directory.NumbersPerEpoch, true, true)
	e.dropRepliesOfOtherRoot(e.directory.Load(), []*peerState{sender})
	if e.hasReportedRecoveries() {
		t.Fatal("the reply was dropped without a new recovery of the root")
	}
	adopted := &directory.Directory{Version: directory.NumbersPerEpoch, RootRecoveryIDs: []directory.RecoveryID{directory.Epoch(1).NewRecoveryID(5)}}
	e.directory.Store(adopted)
	e.dropRepliesOfOtherRoot(adopted, []*peerState{sender})
	if !e.hasReportedRecoveries() || sender.hasRecoveryReply.Load() || sender.hasRootReply.Load() || sender.hasCompleteReply.Load() {
		t.Error("the reply still counts")
	}
}
