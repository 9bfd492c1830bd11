package balancer

import (
	"encoding/json"

	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

// FrontEnd holds the operation streams of a node. Its methods are safe for concurrent use.
type FrontEnd interface {
	// MeasureClients returns the operations per second since the previous call.
	MeasureClients() float64
	// RedirectClients asks streams with about rate operations per second to move to endpoint.
	RedirectClients(rate float64, endpoint string)
}

// SetFrontEnd lets the balancer spread the clients of frontEnd.
func (s *Service) SetFrontEnd(frontEnd FrontEnd) {
	s.config.Loop.Post(func() { s.frontEnd = frontEnd })
}

// clientState is zero until SetFrontEnd.
type clientState struct {
	frontEnd   FrontEnd
	clientRate float64
}

func (s *Service) measureClients() {
	if s.frontEnd != nil {
		s.clientRate = s.frontEnd.MeasureClients()
	}
}

func (s *Service) requestRedirect(redirect placement.Redirect) {
	if request, err := json.Marshal(redirect); err == nil {
		s.sendRequest(redirect.Source, peer.MethodRedirect, request)
	}
}

func (s *Service) serveRedirect(_ directory.NodeID, request []byte, respond func([]byte, error)) {
	var redirect placement.Redirect
	err := json.Unmarshal(request, &redirect)
	s.config.Loop.Post(func() {
		if err == nil && s.frontEnd != nil {
			s.frontEnd.RedirectClients(redirect.Rate, redirect.Endpoint)
		}
	})
	respond(nil, err)
}
