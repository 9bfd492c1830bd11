package simulation

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

// completeRestore opens a cluster that was created for a restore, on all its nodes.
func (c *Cluster) completeRestore() {
	runStep := func(step cutlinev1.RestoreStep) {
		request := &cutlinev1.UpdateRestoreRequest{Step: step, Attempt: "attempt", Backup: "backup"}
		c.requireSuccess(Await(c, func(done func(error)) {
			Request(c.Nodes[0], RecoveryTimeout, func(running *node.Node, respond func(*cutlinev1.RestoreStatus, error)) {
				running.UpdateRestore(0, request, cutlinev1.DefaultTimeout, respond)
			}, func(_ *cutlinev1.RestoreStatus, err error) { done(err) })
		}))
	}
	isRestoring := func(checked *Node) bool { return checked.GetRunning().GetDirectory().IsRestoring() }
	runStep(cutlinev1.RestoreStep_RESTORE_STEP_BEGIN)
	for deadline := c.Scheduler.GetTime() + RecoveryTimeout; slices.ContainsFunc(c.Nodes, isRestoring); {
		if c.Scheduler.GetTime() > deadline {
			c.Failf("the restore is not complete after %v", RecoveryTimeout)
		}
		runStep(cutlinev1.RestoreStep_RESTORE_STEP_FINISH)
	}
}
