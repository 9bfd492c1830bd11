package node

import (
	"time"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// directoryRefreshDelay lets requests share one call, and lets the nearest root replica catch up.
	directoryRefreshDelay = 100 * time.Millisecond
	// directoryRefreshTimeout is short, because requests must be answered without the root (I8).
	directoryRefreshTimeout = 300 * time.Millisecond
)

// newDirectoryRefresh returns gateway.Config.RefreshDirectory.
func (n *Node) newDirectoryRefresh() func(done func()) {
	// waiters belongs to controlLoop, and holds the callbacks of the next call.
	var waiters []func()
	callRoot := func() {
		served := waiters
		waiters = nil
		version := n.GetDirectory().Version
		n.Root.Sync(version, directoryRefreshTimeout, func(current *directory.Directory, _ *cut.Retention, _ error) {
			n.controlLoop.Post(func() {
				if current != nil {
					n.setDirectory(current)
				}
				for _, done := range served {
					done()
				}
			})
		})
	}
	return func(done func()) {
		n.controlLoop.Post(func() {
			waiters = append(waiters, done)
			if len(waiters) == 1 {
				n.controlLoop.PostAfter(directoryRefreshDelay, callRoot)
			}
		})
	}
}
