package main

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/linkemulation"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/workloads"
)

// maxDelayedCount exceeds the messages that one node has in flight to the root leader.
const maxDelayedCount = 4096

// delayingSender delays the messages to the root leader. Package linkemulation would do that at
// the receiver, and add its timers to the CPU time that is measured.
type delayingSender struct {
	transport.Network
	leader   directory.NodeID
	delay    time.Duration
	messages chan delayedMessage
}

type delayedMessage struct {
	route   transport.Route
	content []byte
	dueAt   time.Time
}

// delayMessagesToLeader wraps the network of node id.
func delayMessagesToLeader(network transport.Network, cluster *directory.Directory, id directory.NodeID) (transport.Network, error) {
	conditions, err := linkemulation.DecodeConditions([]byte(workloads.RegionsJSON))
	leader := cluster.Root.Voters[0].GetNode()
	delay := conditions.GetOneWayDelay(cluster.GetNode(id).Region, cluster.GetNode(leader).Region)
	if err != nil || delay == 0 {
		return network, err
	}
	sender := &delayingSender{Network: network, leader: leader, delay: delay, messages: make(chan delayedMessage, maxDelayedCount)}
	go sender.sendDueMessages()
	return sender, nil
}

// Send implements transport.Network.
func (s *delayingSender) Send(to directory.NodeID, route transport.Route, header, body []byte) bool {
	if to != s.leader {
		return s.Network.Send(to, route, header, body)
	}
	route.Caller = nil // Another goroutine sends the message.
	select {
	case s.messages <- delayedMessage{route: route, content: slices.Concat(header, body), dueAt: time.Now().Add(s.delay)}:
		return true
	default:
		return false
	}
}

func (s *delayingSender) sendDueMessages() {
	alarm := clock.NewKernelAlarm()
	for message := range s.messages {
		alarm.Set(time.Until(message.dueAt))
		alarm.Wait()
		s.Network.Send(s.leader, message.route, nil, message.content)
	}
}
