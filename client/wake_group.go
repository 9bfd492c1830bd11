package client

// maxWakeGroupSize is also the number of calls of one response that are woken singly.
const maxWakeGroupSize = 16

// wakeGroup wakes the goroutines of finished blocking calls. A wake-up costs more than all other work for a result, and
// would limit the reader of a connection (journal/one-client.md). In a large response the reader therefore wakes only the
// first goroutine of each group, and that one wakes the others.
type wakeGroup struct {
	first, last *blockingCall
	addedCount  int
}

// addCall takes a call whose result is stored. The caller must not use it afterwards.
func (g *wakeGroup) addCall(added *blockingCall) {
	if g.first == nil {
		g.first = added
	} else {
		g.last.nextInGroup = added
	}
	g.last = added
	g.addedCount++
	if g.addedCount < maxWakeGroupSize || g.addedCount%maxWakeGroupSize == 0 {
		g.wakeFirstCall()
	}
}

// wakeFirstCall ends the current group, which may be empty.
func (g *wakeGroup) wakeFirstCall() {
	if g.first != nil {
		g.first.finished <- struct{}{}
		g.first = nil
	}
}

// wakeRestOfGroup runs on the goroutine of b, as soon as that has been woken.
func (b *blockingCall) wakeRestOfGroup() {
	member := b.nextInGroup
	b.nextInGroup = nil
	for member != nil {
		next := member.nextInGroup
		member.nextInGroup = nil
		member.finished <- struct{}{}
		member = next
	}
}
