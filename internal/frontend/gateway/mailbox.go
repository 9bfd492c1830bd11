package gateway

import (
	"sync"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/executor"
)

// maxMailboxBytes bounds the messages that wait for one executor. Further ones count as lost.
const maxMailboxBytes = 64 << 20

type peerMessage struct {
	from    directory.NodeID
	payload []byte
}

// mailbox passes the messages of peers to one serial executor, with one task for all that wait.
type mailbox struct {
	owner executor.Executor
	// handleMessages runs on owner, and returns how long the next message waits for others.
	handleMessages func([]peerMessage) time.Duration
	drainTask      func()
	spare          []peerMessage

	mutex       sync.Mutex
	messages    []peerMessage
	sizeBytes   int
	isScheduled bool
}

func newMailbox(owner executor.Executor, handleMessages func([]peerMessage) time.Duration) *mailbox {
	m := &mailbox{owner: owner, handleMessages: handleMessages}
	m.drainTask = m.drainMessages
	return m
}

// addMessage is safe for concurrent use.
func (m *mailbox) addMessage(from directory.NodeID, payload []byte) {
	m.mutex.Lock()
	if m.sizeBytes < maxMailboxBytes {
		m.messages, m.sizeBytes = append(m.messages, peerMessage{from, payload}), m.sizeBytes+len(payload)
	}
	wasScheduled := m.isScheduled
	m.isScheduled = true
	m.mutex.Unlock()
	if !wasScheduled {
		m.owner.Post(m.drainTask)
	}
}

func (m *mailbox) drainMessages() {
	m.mutex.Lock()
	messages := m.messages
	m.messages, m.sizeBytes = m.spare, 0
	m.mutex.Unlock()
	delay := m.handleMessages(messages)
	clear(messages)
	m.spare = messages[:0]
	if delay > 0 {
		m.owner.PostAfter(delay, m.drainTask)
		return
	}
	m.mutex.Lock()
	hasMessages := len(m.messages) > 0
	m.isScheduled = hasMessages
	m.mutex.Unlock()
	if hasMessages {
		m.owner.Post(m.drainTask)
	}
}
