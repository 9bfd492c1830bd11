package recovery

import (
	"encoding/json"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

const callTimeout = 2 * time.Second

// call is a request to another node. Without any field, it asks for a nodeReport.
type call struct {
	GetDirectory bool `json:"get_directory,omitempty"`
	// ReserveEpoch and StartEpoch concern the root replica. StartEpoch comes with Directory.
	ReserveEpoch directory.Epoch       `json:"reserve_epoch,omitempty"`
	StartEpoch   *directory.Membership `json:"start_epoch,omitempty"`
	Directory    []byte                `json:"directory,omitempty"`
}

// callNodes sends request to nodes, which is not empty, and passes the successful responses to done on Config.Loop.
func (s *Service) callNodes(nodes []directory.NodeID, request *call, done func(map[directory.NodeID][]byte)) {
	// A call holds only integers and bytes.
	payload, _ := json.Marshal(request)
	s.config.Endpoint.CallAll(nodes, peer.MethodRecovery, payload, callTimeout, s.config.Loop, done)
}

func (s *Service) serveCall(_ directory.NodeID, payload []byte, respond func([]byte, error)) {
	s.config.Loop.Post(func() {
		var request call
		err := json.Unmarshal(payload, &request)
		switch {
		case err != nil:
			respond(nil, err)
		case request.GetDirectory:
			respond(s.config.GetDirectory().Encode(), nil)
		case request.ReserveEpoch != 0 || request.StartEpoch != nil:
			s.serveRootCall(&request, func(err error) { respond(nil, err) })
		default:
			s.buildReport(func(report *nodeReport) { respond(json.Marshal(report)) })
		}
	})
}

func (s *Service) serveRootCall(request *call, done func(error)) {
	group := s.config.Host.GetGroup(directory.RootGroupID)
	if group == nil {
		done(newUnavailableError("the node has no root replica"))
		return
	}
	if request.ReserveEpoch != 0 {
		group.ReserveEpoch(request.ReserveEpoch, func(isReserved bool) {
			if isReserved {
				done(nil)
			} else {
				done(newUnavailableError("epoch %d is reserved already", request.ReserveEpoch))
			}
		})
		return
	}
	newest, err := directory.Decode(request.Directory)
	if err != nil {
		done(err)
		return
	}
	s.config.Clock.PermitStartAlone()
	group.StartEpoch(*request.StartEpoch, newest, func() { done(nil) })
}
