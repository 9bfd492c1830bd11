package multiraft

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
	"github.com/muralto/cutline/internal/tools/simulation/peertest"
)

const (
	localGroupID  = 2
	remoteGroupID = 3
	// stepDuration exceeds maxProbeHold and the delay of a message, and is a small part of a tick.
	stepDuration = 5 * time.Millisecond
)

// readScript drives the Confirmer of node 1 of five. The script sets what the replica of localGroupID has
// published, and supplies the replies of the other nodes. Replica N is on node N.
type readScript struct {
	scheduler *environment.Scheduler
	confirmer *Confirmer
	group     *Group
	queries   map[string]TermQuery
	events    []string
}

func newReadScript() *readScript {
	s := &readScript{scheduler: environment.NewScheduler(1), queries: make(map[string]TermQuery)}
	network := environment.NewNetwork(s.scheduler)
	cluster := new(directory.Directory)
	for id := directory.NodeID(1); id <= 5; id++ {
		cluster.Nodes = append(cluster.Nodes, directory.Node{ID: id, PeerAddress: fmt.Sprint("node", id)})
	}
	for _, node := range cluster.Nodes {
		endpoint, config := peertest.NewEndpoint(network, cluster, node.ID)
		port := endpoint.GetPort(peer.RoleClient, 0)
		if node.ID == 1 {
			s.createGroup(Config{Endpoint: endpoint, Clock: config.Clock, Logger: config.Logger, IsStalled: config.IsStalled}, port)
		} else {
			port.Subscribe(peer.KindReadProbes, func(_ peer.Address, payload []byte) {
				s.recordEvent("probe of round %d to node %d", codec.NewReader(payload).ReadUint(), node.ID)
			})
		}
		endpoint.Start()
	}
	s.scheduler.RunFor(time.Second)
	return s
}

func (s *readScript) createGroup(config Config, port *peer.Port) {
	host := &Host{config: config, firstReadRound: 1}
	s.confirmer = host.NewConfirmer(port)
	s.group = newTestGroup(Config{})
	s.group.host = host
	receiveAdmissionReply(s.group, 2, 2, entryID{})
	host.groups.Store(&map[directory.GroupID]*Group{localGroupID: s.group})
}

func (s *readScript) recordEvent(format string, arguments ...any) {
	s.events = append(s.events, fmt.Sprintf(format, arguments...))
}

// scriptArguments reads the arguments of one command.
type scriptArguments struct {
	*datadriven.TestData
	t *testing.T
}

func (a scriptArguments) getNumber(key string, defaultValue uint64) uint64 {
	a.MaybeScanArgs(a.t, key, &defaultValue)
	return defaultValue
}

func (a scriptArguments) getReplicas(key string) (replicas []directory.ReplicaID) {
	var ids []uint64
	a.MaybeScanArgs(a.t, key, &ids)
	for _, id := range ids {
		replicas = append(replicas, directory.ReplicaID(id))
	}
	return replicas
}

type verdictCallback func(Verdict)

func (c verdictCallback) HandleVerdict(verdict Verdict) { c(verdict) }

// runCommand runs on the loop of the Confirmer.
func (s *readScript) runCommand(a scriptArguments) {
	var name string
	a.MaybeScanArgs(a.t, "name", &name)
	term := a.getNumber("term", 2)
	generation := uint32(a.getNumber("generation", 1))
	leader := directory.ReplicaID(a.getNumber("leader", 0))
	finishRead := func(_ uint32, err error) { s.recordEvent("%s finished with error %v", name, err) }
	switch a.Cmd {
	case "publish":
		membership := &directory.Membership{Generation: generation, Voters: a.getReplicas("voters"), Outgoing: a.getReplicas("outgoing")}
		status := &readStatus{readEpoch: readEpoch{term: term, leader: leader, membership: membership}}
		status.readIndex.Store(a.getNumber("read-index", 0))
		s.group.replaceReadStatus(status)
	case "revoke":
		s.group.setAdmissionState(admissionRevoked)
	case "probe":
		probe := readProbe{group: localGroupID, recipient: 1}
		message := s.confirmer.responder.buildReply(s.group.host, probe.appendTo([]byte{1}))
		reply := decodeReadReply(codec.NewReader(message[1:]), 1)
		s.recordEvent("term=%d read-index=%d generation=%d", reply.term, reply.readIndex, reply.generation)
	case "apply":
		s.group.applied.index = a.getNumber("index", 0)
		s.group.publishApplied()
	case "read":
		s.group.ConfirmReadWith(s.confirmer, localGroupID, 0, false, finishRead)
	case "read-repeatedly":
		// Each read arrives in a turn of its own.
		for index := range a.getNumber("count", 0) {
			s.confirmer.port.GetLoop().PostAfter(time.Duration(index)*100*time.Microsecond, func() {
				s.group.ConfirmReadWith(s.confirmer, localGroupID, 0, false, finishRead)
			})
		}
	case "claim":
		s.recordEvent("%s claims %+v", name, s.group.ClaimLeadership(s.confirmer, 0, finishRead))
	case "query":
		s.queries[name] = s.confirmer.QueryTerms(remoteGroupID, a.getReplicas("voters"), leader.GetNode())
	case "check":
		s.checkClaim(name, LeaderClaim{Term: term, Generation: generation}, leader.GetNode())
	case "reply":
		sender := directory.ReplicaID(a.getNumber("from", 0))
		reply := readReply{
			readProbe:  readProbe{group: directory.GroupID(a.getNumber("group", localGroupID)), recipient: sender},
			term:       term,
			readIndex:  a.getNumber("read-index", 0),
			generation: generation,
			voterCount: uint32(a.getNumber("voter-count", 3)),
		}
		message := reply.appendTo(codec.AppendUint(nil, a.getNumber("round", 0)))
		s.confirmer.handleReplies(peer.Address{Node: sender.GetNode()}, message)
	case "wait":
	default:
		a.Fatalf(a.t, "unknown command %q", a.Cmd)
	}
}

func (s *readScript) checkClaim(name string, claim LeaderClaim, leader directory.NodeID) {
	recordVerdict := func(verdict Verdict) {
		s.recordEvent("%s is %s", name, []string{"pending", "confirmed", "rejected"}[verdict])
	}
	verdict := s.queries[name].CheckClaim(claim, leader)
	recordVerdict(verdict)
	if verdict == VerdictPending {
		s.confirmer.AwaitVerdict(s.queries[name], claim, leader, verdictCallback(recordVerdict))
	}
}

func TestReadScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/reads", func(t *testing.T, path string) {
		s := newReadScript()
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			arguments := scriptArguments{TestData: data, t: t}
			s.events = nil
			s.confirmer.port.GetLoop().Post(func() {
				// Only the command "wait" lets a tick pass.
				s.confirmer.tickTimer.Reset(tickInterval)
				s.runCommand(arguments)
			})
			s.scheduler.RunFor(stepDuration + time.Duration(arguments.getNumber("ms", 0))*time.Millisecond)
			slices.Sort(s.events)
			return strings.Join(slices.Compact(s.events), "\n")
		})
	})
}

func FuzzReadProbesAndReplies(f *testing.F) {
	probe := readProbe{group: localGroupID, recipient: 1}
	f.Add(probe.appendTo([]byte{1}))
	f.Add(readReply{readProbe: probe, term: 2, generation: 1, readIndex: 5}.appendTo([]byte{1}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		s := newReadScript()
		if reply := new(probeResponder).buildReply(s.group.host, payload); len(reply) > 32*len(payload) {
			t.Fatalf("a probe message of %d bytes has a reply of %d", len(payload), len(reply))
		}
		s.confirmer.port.GetLoop().Post(func() {
			// Without a leader no probe is sent, so no reply may confirm the read.
			s.group.ConfirmReadWith(s.confirmer, localGroupID, 0, false, func(uint32, error) {
				t.Fatal("a reply without a probe confirmed the read")
			})
			s.confirmer.handleReplies(peer.Address{Node: 2}, payload)
		})
		s.scheduler.RunFor(stepDuration)
	})
}
