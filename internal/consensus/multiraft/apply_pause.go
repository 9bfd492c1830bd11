package multiraft

// PausableMachine is a Machine whose entries produce state that stays in memory until a checkpoint. That state can be
// thousands of times as large as the entries, so the limits on the log do not bound it.
type PausableMachine interface {
	// HasFlushBacklog reports whether apply should wait for a checkpoint. It implies NeedsCheckpoint. It may run
	// on any goroutine, while no other method runs.
	HasFlushBacklog() bool
}

// getPausableMachine returns nil if apply must not pause. A leader refuses proposals instead, and serves reads
// even while its checkpoints fail.
func (g *Group) getPausableMachine() PausableMachine {
	if g.isApplyForced || g.IsLeader() {
		return nil
	}
	pausable, _ := g.machine.(PausableMachine)
	return pausable
}

func hasFlushBacklog(machine PausableMachine) bool {
	return machine != nil && machine.HasFlushBacklog()
}
