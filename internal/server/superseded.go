package server

import (
	"context"
	"fmt"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

// waitWhileSuperseded returns once an operator has let the node abandon its disk, or ctx has ended. It opens no port.
func (i *instance) waitWhileSuperseded(ctx context.Context, cause *node.SupersededError) error {
	i.options.Logger.Error("this node serves nothing until an operator decides", "reason", cause)
	clusterID, endpoints, err := i.disk.ListKnownEndpoints()
	if err != nil {
		return fmt.Errorf("read the saved directory: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A node that is not superseded refuses this request, because its identity has no disk ID.
	sender := newEnrollment(i)
	notice := &cutlinev1.JoinRequest{Identity: sender.getIdentity(), SupersedingRecoveryIds: cause.ListLaterIDs()}
	notice.Identity.DiskId = ""
	go func() {
		for attempt := 0; len(endpoints) > 0 && waitForJoinInterval(ctx); attempt++ {
			_, _ = sender.sendJoin(ctx, endpoints[attempt%len(endpoints)], clusterID, notice) // Each result is an error.
		}
	}()
	for waitForJoinInterval(ctx) {
		if isAbandoned, err := i.disk.AbandonIfConfirmed(cause); err != nil {
			return fmt.Errorf("write a new identity: %w", err)
		} else if isAbandoned {
			i.options.Logger.Warn("joining the later cluster as a new node; `cutline inspect` prints the old data")
			return nil
		}
	}
	return nil
}

// waitForJoinInterval returns false if ctx ends first.
func waitForJoinInterval(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(joinInterval):
		return true
	}
}
