// Package connlimit bounds the connections of a TCP listener, so that they cannot use the file
// descriptors that storage needs.
//
// A connection is evictable until its protocol marks it otherwise. At the limit, a new connection
// replaces the one that has been evictable for longest, or is closed if there is none. Connections
// that never complete a handshake therefore cannot exclude those that do. Nor can one authenticated
// owner exclude the others, because it gets only a share of the connections.
package connlimit

import (
	"container/list"
	"net"
	"sync"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/network/socket"
)

// Limiter counts the connections of its listeners. It is safe for concurrent use.
type Limiter struct {
	// GetLimit is called for each new connection.
	GetLimit func() int
	// OnDrop is called for each connection that is refused or evicted, and must not block.
	OnDrop func()

	mutex     sync.Mutex
	openCount int
	// evictable holds values of type *connection, oldest first.
	evictable list.List
	// ownedCounts holds the number of connections of each owner, and ownedTotal their sum.
	ownedCounts map[string]int
	ownedTotal  int
}

// Listen returns a TCP listener whose connections count against l until they are closed.
func (l *Limiter) Listen(address string) (net.Listener, error) {
	unlimited, err := socket.Listen(address)
	if err != nil {
		return nil, err
	}
	return &listener{Listener: unlimited, limiter: l}, nil
}

// GetOpenCount returns the number of connections that count against the limit.
func (l *Limiter) GetOpenCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.openCount
}

// addConnection counts added, and returns the connection that must be closed for it: nil, an
// older one, or added itself.
func (l *Limiter) addConnection(added *connection) *connection {
	limit := l.GetLimit()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.openCount++
	added.setEvictable(true)
	if l.openCount <= limit {
		return nil
	}
	dropped := l.evictable.Front().Value.(*connection)
	dropped.releaseSlotLocked()
	return dropped
}

type listener struct {
	net.Listener
	limiter *Limiter
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		accepted := &connection{TCPConn: socket.(*net.TCPConn), limiter: l.limiter}
		dropped := l.limiter.addConnection(accepted)
		if dropped != nil {
			l.limiter.OnDrop()
			_ = dropped.TCPConn.Close() // It has no request in progress.
		}
		if dropped != accepted {
			return accepted, nil
		}
	}
}

// connection holds one slot of limiter, whose mutex guards the fields below it.
type connection struct {
	*net.TCPConn
	limiter *Limiter
	// element is set while the connection is in Limiter.evictable.
	element                *list.Element
	isRetained, isReleased bool
	// owner is empty until AssignOwner.
	owner string
}

func (c *connection) Close() error {
	err := c.TCPConn.Close()
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	if !c.isRetained {
		c.releaseSlotLocked()
	}
	return err
}

// setEvictable requires the mutex.
func (c *connection) setEvictable(isEvictable bool) {
	if c.element != nil {
		c.limiter.evictable.Remove(c.element)
		c.element = nil
	}
	if isEvictable && !c.isReleased {
		c.element = c.limiter.evictable.PushBack(c)
	}
}

func (c *connection) releaseSlotLocked() {
	c.setEvictable(false)
	if !c.isReleased {
		c.isReleased = true
		c.limiter.openCount--
		c.addOwnedCount(-1)
	}
}

// addOwnedCount requires the mutex.
func (c *connection) addOwnedCount(delta int) {
	if c.owner == "" {
		return
	}
	if c.limiter.ownedCounts == nil {
		c.limiter.ownedCounts = map[string]int{}
	}
	c.limiter.ownedCounts[c.owner] += delta
	c.limiter.ownedTotal += delta
}

// updateConnection calls update with the mutex held, if socket comes from a Limiter.
func updateConnection(socket net.Conn, update func(*connection)) {
	if limited, isLimited := socket.(*connection); isLimited {
		limited.limiter.mutex.Lock()
		defer limited.limiter.mutex.Unlock()
		update(limited)
	}
}

// SetEvictable decides whether a new connection may replace socket. Like the functions below, it
// has no effect on a socket that does not come from a Limiter.
func SetEvictable(socket net.Conn, isEvictable bool) {
	updateConnection(socket, func(limited *connection) { limited.setEvictable(isEvictable) })
}

// AssignOwner counts socket, which has no owner yet, against the share of owner. It returns false if
// the caller must close socket instead.
func AssignOwner(socket net.Conn, owner string) (isAccepted bool) {
	limited, isLimited := socket.(*connection)
	if !isLimited {
		return true
	}
	limiter := limited.limiter
	limit := limiter.GetLimit()
	limiter.mutex.Lock()
	isAccepted = !flow.ExceedsShare(limiter.ownedCounts[owner], limit-limiter.ownedTotal)
	if isAccepted && !limited.isReleased {
		limited.owner = owner
		limited.addOwnedCount(1)
	}
	limiter.mutex.Unlock()
	if !isAccepted {
		limiter.OnDrop()
	}
	return isAccepted
}

// RetainSlot makes socket count until ReleaseSlot, even if it is closed. A caller that continues
// on a duplicate of the file descriptor would otherwise escape the limit.
func RetainSlot(socket net.Conn) {
	updateConnection(socket, func(limited *connection) { limited.isRetained = true })
}

// ReleaseSlot stops counting socket, and does not close it.
func ReleaseSlot(socket net.Conn) { updateConnection(socket, (*connection).releaseSlotLocked) }

// UnwrapSocket returns the *net.TCPConn of socket. Closing that does not release the slot.
func UnwrapSocket(socket net.Conn) net.Conn {
	if limited, isLimited := socket.(*connection); isLimited {
		return limited.TCPConn
	}
	return socket
}
