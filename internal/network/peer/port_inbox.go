package peer

import (
	"sync"

	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// An inbox drops what arrives while it holds maxInboxBytes or maxInboxMessageCount.
	maxInboxBytes        = 2 * transport.MaxMessageBytes
	maxInboxMessageCount = 1 << 18
	// maxSpareInboxBytes bounds the memory that an inbox keeps after a burst.
	maxSpareInboxBytes = 4 << 20
)

// portInbox holds the messages that other loops have received for a Port.
type portInbox struct {
	// signal runs drainMessages on the loop of the Port, which owns spare.
	signal *executor.Signal
	spare  inboxBatch

	mutex   sync.Mutex
	waiting inboxBatch
}

type inboxBatch struct {
	messages []inboxMessage
	payloads []byte
}

type inboxMessage struct {
	from         Address
	kind         Kind
	payloadBytes int
}

// addMessage copies payload, or returns false if the inbox is full. It is safe for concurrent use.
func (i *portInbox) addMessage(from Address, kind Kind, payload []byte) bool {
	i.mutex.Lock()
	batch := &i.waiting
	hasRoom := len(batch.payloads) < maxInboxBytes && len(batch.messages) < maxInboxMessageCount
	if hasRoom {
		batch.messages = append(batch.messages, inboxMessage{from, kind, len(payload)})
		batch.payloads = append(batch.payloads, payload...)
	}
	i.mutex.Unlock()
	i.signal.Raise()
	return hasRoom
}

func (i *portInbox) drainMessages(deliver func(Address, Kind, []byte)) {
	i.mutex.Lock()
	batch := i.waiting
	i.waiting = i.spare
	i.mutex.Unlock()
	rest := batch.payloads
	for _, message := range batch.messages {
		deliver(message.from, message.kind, rest[:message.payloadBytes:message.payloadBytes])
		rest = rest[message.payloadBytes:]
	}
	i.spare = inboxBatch{}
	if cap(batch.payloads) <= maxSpareInboxBytes {
		i.spare = inboxBatch{messages: batch.messages[:0], payloads: batch.payloads[:0]}
	}
}
