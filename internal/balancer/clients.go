package balancer

import (
	"encoding/json"
	"time"

	"github.com/muralto/cutline/internal/directory"
	"github.com/muralto/cutline/internal/peer"
	"github.com/muralto/cutline/internal/placement"
)

// FrontEnd holds the operation streams of a node. Its methods are safe for concurrent use.
type FrontEnd interface {
	// MeasureClients returns the operations per second since the previous call.
	MeasureClients() float64
	// RedirectClients asks streams with about rate operations per second to move to endpoint.
	RedirectClients(rate float64, endpoint string)
}

// SetProcess lets the balancer spread the clients of frontEnd, and even out the CPU time that
// getCPUTime returns: that of the process so far, divided by its number of cores.
func (s *Service) SetProcess(frontEnd FrontEnd, getCPUTime func() time.Duration) {
	s.config.Loop.Post(func() {
		s.processState = processState{frontEnd: frontEnd, getCPUTime: getCPUTime, cpuTime: getCPUTime(), measuredAt: s.config.Clock.GetElapsed()}
	})
}

// processState is zero until SetProcess.
type processState struct {
	frontEnd             FrontEnd
	getCPUTime           func() time.Duration
	cpuTime, measuredAt  time.Duration
	clientRate, cpuShare float64
}

func (s *Service) measureProcess() {
	if now := s.config.Clock.GetElapsed(); s.frontEnd != nil && now > s.measuredAt {
		cpuTime := s.getCPUTime()
		s.clientRate, s.cpuShare = s.frontEnd.MeasureClients(), float64(cpuTime-s.cpuTime)/float64(now-s.measuredAt)
		s.cpuTime, s.measuredAt = cpuTime, now
	}
}

func (s *Service) requestRedirect(redirect placement.Redirect) {
	if request, err := json.Marshal(redirect); err == nil {
		s.config.Endpoint.Call(redirect.Source, peer.MethodRedirect, request, callTimeout, func([]byte, error) {})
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
