package environment

import (
	"log/slog"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/executor"
)

// endpoint is the transport.Network of one process: the production Mesh on simulated streams.
//
// A stream, like TCP, neither loses nor reorders bytes. The protocols above must tolerate both, so the
// endpoint applies blocks and the faults of a Link to single messages, after the Mesh has decoded them.
type endpoint struct {
	*transport.Mesh
	connector connector
	process   *Process
	handler   transport.Handler
	// inputSource is the machine whose bytes the Mesh is decoding.
	inputSource *Machine
}

func newEndpoint(process *Process) *endpoint {
	e := &endpoint{process: process, connector: connector{process: process}}
	e.Mesh = transport.NewMesh(&e.connector, process, slog.New(slog.DiscardHandler))
	return e
}

func (e *endpoint) Start(local transport.Local, handler transport.Handler) {
	e.handler = handler
	e.Mesh.Start(local, e)
}

func (e *endpoint) Send(to directory.NodeID, route transport.Route, header, body []byte) bool {
	if !e.process.IsAlive() || e.handler == nil {
		return false
	}
	e.process.cpu.messageBytes += int64(len(header) + len(body))
	if destination := e.connector.findMachine(to); destination != nil && !e.process.machine.canReach(destination) {
		return true
	}
	return e.Mesh.Send(to, route, header, body)
}

func (e *endpoint) HandleMessage(from directory.NodeID, message []byte, caller executor.Loop) {
	source, local, scheduler := e.inputSource, e.process.machine, e.process.scheduler
	link := local.network.GetLink(source, local)
	if scheduler.drawBool(link.LossProbability) {
		return
	}
	deliverAfter := func(delay time.Duration) {
		copied := slices.Clone(message)
		if delay == 0 {
			e.deliverMessage(source, from, copied, caller)
			return
		}
		caller.PostAfter(delay, func() { e.deliverMessage(source, from, copied, caller) })
	}
	if scheduler.drawBool(link.DuplicateProbability) {
		deliverAfter(scheduler.drawDuration(link.ReorderDelay))
	}
	if scheduler.drawBool(link.ReorderProbability) {
		deliverAfter(scheduler.drawDuration(link.ReorderDelay))
	} else {
		e.deliverMessage(source, from, message, caller)
	}
}

func (e *endpoint) deliverMessage(source *Machine, from directory.NodeID, message []byte, caller executor.Loop) {
	if !e.process.IsAlive() || !source.canReach(e.process.machine) {
		return
	}
	e.process.cpu.messageBytes += int64(len(message))
	e.process.scheduler.AddToTrace(xxh3.Hash(message))
	e.handler.HandleMessage(from, message, caller)
	// A real loop reuses its buffer. This exposes a handler that retains its message.
	clear(message)
}

func (e *endpoint) HandleDisconnect(peer directory.NodeID) { e.handler.HandleDisconnect(peer) }

func (e *endpoint) HandleChannelFailure(peer directory.NodeID, channel transport.Channel, isPersistent bool) {
	e.handler.HandleChannelFailure(peer, channel, isPersistent)
}

// RunAfterLivenessOutput runs task directly after p has written the messages that are now queued in
// transport.LaneLiveness.
func (p *Process) RunAfterLivenessOutput(task func()) {
	p.livenessLoop.Post(func() { p.livenessLoop.DeferOutput(task) })
}
