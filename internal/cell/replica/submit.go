package replica

// Submit starts attempts from any goroutine, and does not retain the slice. Their handlers run
// inline or on a consensus loop.
func (m *Manager) Submit(attempts []Attempt) {
	current := m.registry.Load()
	var accepted []routedWrite
	for _, attempt := range attempts {
		if target, refusal := current.findReplica(attempt.Cell); refusal != nil {
			attempt.finishWithError(refusal)
		} else {
			accepted = append(accepted, routedWrite{Attempt: attempt, target: target})
		}
	}
	for _, loop := range current.loops {
		var reads, writes []routedWrite
		for _, routed := range accepted {
			switch {
			case routed.target.loop != loop:
			case routed.Operation.Type.IsWrite():
				writes = append(writes, routed)
			default:
				reads = append(reads, routed)
			}
		}
		if len(reads)+len(writes) == 0 {
			continue
		}
		loop.executor.Post(func() {
			loop.acceptWrites(writes)
			for index := range reads {
				loop.reader.AcceptRead(&reads[index].Attempt)
			}
			loop.reader.ConfirmReads()
		})
	}
}
