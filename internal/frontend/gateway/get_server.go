package gateway

import (
	"bytes"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// While a getServer has minPacedGetCount unanswered gets, it takes requests once per
	// getInterval, or less often where round trips are long, so that they share a read round.
	minPacedGetCount = 64
	getInterval      = time.Millisecond
	maxPrefetchBytes = 16 << 10
)

// getServer answers the KindGets messages of some peers on one serial executor, to which all
// fields other than requests belong.
type getServer struct {
	gateway  *Gateway
	owner    executor.Executor
	requests *mailbox
	reader   *replica.Reader

	responses map[responseKey]*getResponse
	// unsent holds the responses that have results. While it is not empty, sendTask is posted.
	unsent       []*getResponse
	sendTask     func()
	waitingCount int
}

type responseKey struct {
	node  directory.NodeID
	index uint64
}

// getResponse collects the results for one getForwarder.
type getResponse struct {
	server  *getServer
	node    directory.NodeID
	origin  getOrigin
	message []byte
}

func (g *Gateway) newGetServer(owner executor.Executor) *getServer {
	s := &getServer{gateway: g, owner: owner, responses: make(map[responseKey]*getResponse)}
	s.requests, s.reader, s.sendTask = newMailbox(owner, s.handleRequests), g.config.Replicas.NewReader(owner, s), s.sendResponses
	return s
}

func (g *Gateway) handleGets(from directory.NodeID, payload []byte) {
	if g.routes.Load().directory.GetNode(from) != nil {
		g.getServers[int(from)%len(g.getServers)].requests.addMessage(from, payload)
	}
}

func (s *getServer) handleRequests(messages []peerMessage) time.Duration {
	for _, message := range messages {
		cpucache.PrefetchSlice(message.payload, maxPrefetchBytes)
	}
	for _, message := range messages {
		s.acceptGets(message)
	}
	s.reader.ConfirmReads()
	if len(messages) > 0 && s.waitingCount >= minPacedGetCount {
		return max(getInterval, s.gateway.config.Endpoint.GetLinkLoad().GetReadInterval())
	}
	return 0
}

// acceptGets drops the rest of a malformed message.
func (s *getServer) acceptGets(message peerMessage) {
	reader := codec.NewReader(message.payload)
	origin := readGetOrigin(reader)
	if reader.Err() != nil || origin.index >= maxSlotCount {
		return
	}
	response := s.responses[responseKey{message.from, origin.index}]
	if response == nil || response.origin != origin {
		response = &getResponse{server: s, node: message.from, origin: origin}
		s.responses[responseKey{message.from, origin.index}] = response
	}
	for reader.HasMore() {
		id, cellID, key := readForwardedGet(reader)
		if reader.Err() != nil || cutlinev1.ValidateKey(key) != nil {
			return
		}
		s.waitingCount++
		if !s.reader.AcceptGet(cellID, replica.Get{Key: key, Handler: response, ID: id}) {
			// An attempt waits for a leader, or gets the error that names the cause.
			operation := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: bytes.Clone(key)}
			s.reader.AcceptRead(&replica.Attempt{Cell: cellID, Operation: operation, Done: &getAttempt{Handler: response, ID: id}})
		}
	}
}

// getAttempt is the receiver of a get that runs as a replica.Attempt.
type getAttempt replica.Get

func (a *getAttempt) FinishAttempt(result *cutlinev1.Result) {
	a.Handler.FinishGet((*replica.Get)(a), result)
}

func (*getAttempt) Prefetch() {}

// FinishGet receives the failed gets of s.reader, which their origin retries.
func (*getServer) FinishGet(get *replica.Get, failure *cutlinev1.Result) {
	get.Handler.FinishGet(get, failure)
}

// FinishGet implements replica.GetHandler.
func (r *getResponse) FinishGet(get *replica.Get, result *cutlinev1.Result) {
	s := r.server
	if s.waitingCount--; len(r.message) == 0 {
		r.message = r.origin.appendTo(r.message)
		if s.unsent = append(s.unsent, r); len(s.unsent) == 1 {
			s.owner.Post(s.sendTask)
		}
	}
	result.Id = get.ID
	if r.message = cutlinev1.AppendResult(r.message, result); len(r.message) >= maxMessageBytes {
		r.sendMessage()
	}
}

func (s *getServer) sendResponses() {
	for _, response := range s.unsent {
		response.sendMessage()
	}
	clear(s.unsent)
	s.unsent = s.unsent[:0]
}

func (r *getResponse) sendMessage() {
	if len(r.message) > 0 {
		r.server.gateway.config.Endpoint.Send(r.node, peer.KindGetResults, r.message)
		r.message = emptyBuffer(r.message)
	}
}
