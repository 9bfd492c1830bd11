package cut

import (
	"bytes"
	"slices"
	"sync"
)

const (
	// maxQueuedMessageCount bounds the messages of one stream in an Inbox. A change is in three
	// consecutive messages, so the receiver may skip five intervals before a change waits for a refresh.
	maxQueuedMessageCount = 4
	// Decoding a message above largeMessageBytes takes a large part of an interval, so a backlog
	// of them would delay the next cut and grow. It leaves room for only one other message.
	largeMessageBytes = 4 << 10
)

// Inbox holds messages undecoded until their positions are needed. A receiver that cannot keep
// up, or that never needs them, drops the older ones instead of delaying its connections. The
// zero value is ready for use, and safe for concurrent use.
type Inbox struct {
	mutex    sync.Mutex
	byStream map[Stream]*streamQueue
	// nonEmpty is in the order of the first queued message.
	nonEmpty []*streamQueue
}

type streamQueue struct {
	messages []queuedMessage
	// newest is the content of the last accepted message, after its relay count.
	newest []byte
}

type queuedMessage struct {
	content     []byte
	hasCellList bool
}

// Add retains message, which has header, unless it repeats the previous one of its stream.
func (i *Inbox) Add(header MessageHeader, message []byte) (isAdded bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	queue := i.byStream[header.Stream]
	if queue == nil {
		if queue = new(streamQueue); i.byStream == nil {
			i.byStream = make(map[Stream]*streamQueue)
		}
		i.byStream[header.Stream] = queue
	}
	if bytes.Equal(queue.newest, message[1:]) {
		return false
	}
	if len(queue.messages) == 0 {
		i.nonEmpty = append(i.nonEmpty, queue)
	}
	queue.messages, queue.newest = append(queue.messages, queuedMessage{content: message, hasCellList: header.HasCellList}), message[1:]
	for len(queue.messages) > maxQueuedMessageCount || len(queue.messages) > 2 && len(message) > largeMessageBytes && !header.HasCellList {
		dropped := 0
		// The later messages may need the last cell list, and it comes with the positions of quiet cells.
		if queue.messages[0].hasCellList && !slices.ContainsFunc(queue.messages[1:], func(later queuedMessage) bool { return later.hasCellList }) {
			dropped = 1
		}
		queue.messages = slices.Delete(queue.messages, dropped, dropped+1)
	}
	return true
}

// TakeMessages empties the inbox into messages. Those of one stream are in order.
func (i *Inbox) TakeMessages(messages [][]byte) [][]byte {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, queue := range i.nonEmpty {
		for _, queued := range queue.messages {
			messages = append(messages, queued.content)
		}
		queue.messages = slices.Delete(queue.messages, 0, len(queue.messages))
	}
	i.nonEmpty = i.nonEmpty[:0]
	return messages
}
