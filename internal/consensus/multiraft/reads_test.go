package multiraft

import (
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/muralto/cutline/internal/consensus/keylog"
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
	format    probeFormat
}

func newReadScript(format probeFormat) *readScript {
	s := &readScript{format: format, scheduler: environment.NewScheduler(1), queries: make(map[string]TermQuery)}
	network := environment.NewNetwork(s.scheduler)
	cluster := &directory.Directory{FeatureLevel: directory.FeatureLevelQuorumReads - 1 + directory.FeatureLevel(format)}
	for id := directory.NodeID(1); id <= 5; id++ {
		cluster.Nodes = append(cluster.Nodes, directory.Node{ID: id, PeerAddress: fmt.Sprint("node", id)})
	}
	for _, node := range cluster.Nodes {
		endpoint, config := peertest.NewEndpoint(network, cluster, node.ID)
		port := endpoint.GetPort(peer.RoleClient, 0)
		if node.ID == 1 {
			s.createGroup(Config{Endpoint: endpoint, Clock: config.Clock, Logger: config.Logger, IsStalled: config.IsStalled}, port)
		} else {
			port.Subscribe(probeKinds[format].probes, func(_ peer.Address, payload []byte) {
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

func (a scriptArguments) getKeys(name string) (keys [][]byte) {
	var texts []string
	a.MaybeScanArgs(a.t, name, &texts)
	for _, text := range texts {
		keys = append(keys, []byte(text))
	}
	return keys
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
	request := ReadRequest{Done: func(_ uint32, err error) { s.recordEvent("%s finished with error %v", name, err) }}
	request.IsReroutable = a.HasArg("reroutable")
	if keys := a.getKeys("key"); len(keys) > 0 {
		request.Key = keylog.HashKey(keys[0])
	}
	switch a.Cmd {
	case "publish":
		membership := &directory.Membership{Generation: generation, Voters: a.getReplicas("voters"), Outgoing: a.getReplicas("outgoing")}
		status := &readStatus{readEpoch: readEpoch{term: term, leader: leader, membership: membership}}
		status.readIndex.Store(a.getNumber("read-index", 0))
		status.sample.Store(a.getNumber("sample", 0))
		s.group.replaceReadStatus(status)
	case "append":
		s.group.readStatus.Load().keys.AddEntry(a.getNumber("index", 0), a.getKeys("keys"), !a.HasArg("all-keys"))
	case "sync":
		s.group.readStatus.Load().sample.Store(a.getNumber("index", 0))
	case "revoke":
		s.group.setAdmissionState(admissionRevoked)
	case "probe":
		probe := readProbe{probeTarget: probeTarget{group: localGroupID, recipient: 1}, heldIndex: a.getNumber("held", 0)}
		message := s.confirmer.responder.buildReply(s.group.host, probe.appendTo([]byte{1}, s.format), s.format)
		var reply readReply
		reply.decode(codec.NewReader(message[1:]), 1, s.format)
		s.recordEvent("term=%d read-index=%d generation=%d", reply.term, reply.readIndex, reply.generation)
		if filter := reply.filter; reply.sample != 0 {
			s.recordEvent("sample=%d filter=(%d,%d] keys=%d", reply.sample, filter.After, filter.Through, len(filter.Hashes)/2)
		}
	case "apply":
		s.group.applied.index = a.getNumber("index", 0)
		s.group.publishApplied()
	case "read":
		s.group.ConfirmReadWith(s.confirmer, localGroupID, request)
	case "read-repeatedly":
		// Each read arrives in a turn of its own.
		for index := range a.getNumber("count", 0) {
			s.confirmer.port.GetLoop().PostAfter(time.Duration(index)*100*time.Microsecond, func() {
				s.group.ConfirmReadWith(s.confirmer, localGroupID, request)
			})
		}
	case "claim":
		s.recordEvent("%s claims %+v", name, s.group.ClaimLeadership(request.Key))
	case "query":
		s.queries[name] = s.confirmer.QueryTerms(remoteGroupID, a.getReplicas("voters"), leader.GetNode())
	case "check":
		s.checkClaim(name, LeaderClaim{Term: term, Generation: generation}, leader.GetNode())
	case "reply":
		sender := directory.ReplicaID(a.getNumber("from", 0))
		reply := readReply{
			probeTarget: probeTarget{group: directory.GroupID(a.getNumber("group", localGroupID)), recipient: sender},
			voterState:  voterState{term: term, generation: generation, voterCount: uint32(a.getNumber("voter-count", 3))},
			readIndex:   a.getNumber("read-index", 0),
			sample:      a.getNumber("sample", 0),
		}
		reply.commitIndex = reply.readIndex
		reply.filter = keylog.Filter{After: a.getNumber("filter-after", reply.sample), Through: reply.sample}
		for _, key := range a.getKeys("keys") {
			reply.filter.Hashes = binary.LittleEndian.AppendUint16(reply.filter.Hashes, uint16(keylog.HashKey(key)))
		}
		message := reply.appendTo(codec.AppendUint(nil, a.getNumber("round", s.confirmer.prober.nextRound-1)), s.format)
		s.confirmer.handleReplies(peer.Address{Node: sender.GetNode()}, message, s.format)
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

// The scripts in the subdirectory samples run at directory.FeatureLevelQuorumReads, and the others below it.
func TestReadScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/reads", func(t *testing.T, path string) {
		format := formatTerms
		if filepath.Base(filepath.Dir(path)) == "samples" {
			format = formatSamples
		}
		s := newReadScript(format)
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
	target := probeTarget{group: localGroupID, recipient: 1}
	reply := readReply{probeTarget: target, voterState: voterState{term: 2, generation: 1}, readIndex: 5, sample: 5}
	for _, format := range []probeFormat{formatTerms, formatSamples} {
		f.Add(readProbe{probeTarget: target, heldIndex: 3}.appendTo([]byte{1}, format), format == formatSamples)
		f.Add(reply.appendTo([]byte{1}, format), format == formatSamples)
	}
	f.Fuzz(func(t *testing.T, payload []byte, hasSamples bool) {
		format := formatTerms
		if hasSamples {
			format = formatSamples
		}
		s := newReadScript(format)
		if reply := new(probeResponder).buildReply(s.group.host, payload, format); len(reply) > 32*len(payload) {
			t.Fatalf("a probe message of %d bytes has a reply of %d", len(payload), len(reply))
		}
		s.confirmer.port.GetLoop().Post(func() {
			// No probe has been sent yet, so no reply may confirm the read.
			s.group.ConfirmReadWith(s.confirmer, localGroupID, ReadRequest{Done: func(uint32, error) {
				t.Fatal("a reply without a probe confirmed the read")
			}})
			s.confirmer.handleReplies(peer.Address{Node: 2}, payload, format)
		})
		s.scheduler.RunFor(stepDuration)
	})
}
