package simulation

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/recovery/sources"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

// recoverTimeout is the timeout of one request for a recovery.
const recoverTimeout = 20 * time.Second

func newRootRecovery() *cutlinev1.RecoverRequest {
	return &cutlinev1.RecoverRequest{Target: &cutlinev1.RecoverRequest_Root{Root: true}, AcceptDataLoss: true}
}

func newPrefixRecovery(prefix string) *cutlinev1.RecoverRequest {
	target := &cutlinev1.RecoverRequest_Prefix{Prefix: []byte(prefix)}
	return &cutlinev1.RecoverRequest{Target: target, AcceptDataLoss: true}
}

// sendRecovery passes request to running, the process of n. If request accepts a loss and has no StoppedNodes, it
// names the nodes that n cannot reach, like an operator who takes them all for stopped.
func (n *Node) sendRecovery(
	running *node.Node, request *cutlinev1.RecoverRequest, respond func(*cutlinev1.RecoverResponse, error),
) {
	if request.AcceptDataLoss && len(request.StoppedNodes) == 0 {
		request = proto.CloneOf(request)
		request.StoppedNodes = n.listUnreachableNames(running.GetDirectory())
	}
	running.Recover(request, recoverTimeout, respond)
}

// canReach reports whether other runs, and has a link to n in both directions.
func (n *Node) canReach(other *Node) bool {
	network := n.cluster.Network
	return other.GetRunning() != nil && !network.IsBlocked(n.Machine, other.Machine) && !network.IsBlocked(other.Machine, n.Machine)
}

func (n *Node) listUnreachableNames(cluster *directory.Directory) (names []string) {
	for _, described := range cluster.Nodes {
		isReachable := func(other *Node) bool { return other.GetID() == described.ID && n.canReach(other) }
		isAsked := !described.Retired || cluster.HasReplicaOn(described.ID)
		if isAsked && !slices.ContainsFunc(n.cluster.Nodes, isReachable) {
			names = append(names, described.Name)
		}
	}
	return names
}

// requestRecovery sends request once, to a random one of gateways.
func (c *Cluster) requestRecovery(
	request *cutlinev1.RecoverRequest, gateways ...*Node,
) (response *cutlinev1.RecoverResponse, err error) {
	err = Await(c, func(done func(error)) {
		gateway := chooseElement(c.random, gateways)
		send := func(running *node.Node, respond func(*cutlinev1.RecoverResponse, error)) {
			gateway.sendRecovery(running, request, respond)
		}
		Request(gateway, 2*recoverTimeout, send, func(received *cutlinev1.RecoverResponse, err error) {
			response = received
			done(err)
		})
	})
	c.Logf("recovery {%v} returned {%v} and error %v", request, response, err)
	return response, err
}

// RecoverGroups repeats request until all its groups serve, and records the result. Like the Go client, it polls
// for recoverTimeout without accepting a further loss.
func (c *Cluster) RecoverGroups(request *cutlinev1.RecoverRequest, gateways ...*Node) *cutlinev1.RecoverResponse {
	return c.runRecovery(request, false, gateways)
}

// runRecovery is RecoverGroups. If isOptional is set, it returns nil when no group needs a recovery.
func (c *Cluster) runRecovery(request *cutlinev1.RecoverRequest, isOptional bool, gateways []*Node) *cutlinev1.RecoverResponse {
	call, calledAt := c.GetTimestamp(), c.Scheduler.GetTime()
	survivors, wasLost := c.invariants.listSurvivingReplicas(gateways), c.invariants.getLostVersionSet()
	isPending := func(group *cutlinev1.GroupRecovery) bool {
		return group.State != cutlinev1.RecoveryState_RECOVERY_STATE_RECOVERED
	}
	// A replica may still be copying its older history, which ends the refusal.
	choiceAt := calledAt + recoverTimeout
	var pollDeadline time.Duration
	for deadline := c.Scheduler.GetTime() + 4*RecoveryTimeout; ; c.Scheduler.RunFor(200 * time.Millisecond) {
		sent := proto.CloneOf(request)
		sent.AcceptDataLoss = c.Scheduler.GetTime() >= pollDeadline
		response, err := c.requestRecovery(sent, gateways...)
		if isOptional && err != nil && strings.Contains(err.Error(), "nothing to recover") {
			return nil
		}
		if isOptional && pollDeadline == 0 && err != nil && strings.Contains(err.Error(), "recover the root before") {
			// The root can lose its majority between the two commands, as when a voter on a copied directory restarts.
			if c.runRecovery(newRootRecovery(), true, gateways) != nil {
				call = c.GetTimestamp()
			}
		}
		if err != nil && strings.Contains(err.Error(), "needs a choice") && c.Scheduler.GetTime() >= choiceAt {
			c.requireRefusalCause(request, err)
			request = c.chooseSources(request, gateways)
		}
		if err == nil && sent.AcceptDataLoss {
			pollDeadline = c.Scheduler.GetTime() + recoverTimeout
		}
		if err == nil && !slices.ContainsFunc(response.Groups, isPending) {
			if !request.GetRoot() {
				c.invariants.checkReportedIntervals(response, calledAt)
				c.invariants.checkSourceIsNewest(survivors, wasLost)
			}
			c.History.RecordRecovery(response, request.GetRoot(), call)
			return response
		}
		if c.Scheduler.GetTime() >= deadline {
			c.Failf("the recovery still returns {%v} and error %v; health: %v", response, err, c.CheckHealth())
		}
	}
}

// requireRefusalCause fails if request has needed a choice of sources although one rule ranks all copies. An unknown fork
// needs a recovery of the root, and a checkpoint with later writes needs an abandoned disk or a replaced source.
func (c *Cluster) requireRefusalCause(request *cutlinev1.RecoverRequest, refusal error) {
	hasAbandonedDisk := slices.ContainsFunc(c.Nodes, func(n *Node) bool { return n.AbandonCount > 0 })
	if !hasAbandonedDisk && !request.ReplaceSource && c.GetDirectory().Root.GetEpoch() == 0 &&
		!strings.Contains(refusal.Error(), string(sources.LosingHistory)) {
		c.Failf("the recovery {%v} is refused without an injected cause: %v", request, refusal)
	}
}

// chooseSources returns request with the choices of its plan. Like an operator, it prefers running replicas, then the
// recorded lineage, and then the latest revision.
func (c *Cluster) chooseSources(request *cutlinev1.RecoverRequest, gateways []*Node) *cutlinev1.RecoverRequest {
	chosen := proto.CloneOf(request)
	chosen.AcceptDataLoss = false
	planned, _ := c.requestRecovery(chosen, gateways...)
	chosen.AcceptDataLoss = request.AcceptDataLoss
	for _, isPreferred := range []func(*cutlinev1.SourceChoice) bool{
		func(choice *cutlinev1.SourceChoice) bool { return !strings.Contains(choice.Name, ":") },
		func(choice *cutlinev1.SourceChoice) bool { return !choice.HasUnknownRecovery },
		func(*cutlinev1.SourceChoice) bool { return true },
	} {
		for _, group := range planned.GetGroups() {
			for _, choice := range group.Choices {
				if isPreferred(choice) && !slices.Contains(chosen.Sources, choice.Name) {
					chosen.Sources = append(chosen.Sources, choice.Name)
				}
			}
		}
	}
	return chosen
}

// requireSurvivingCut fails if n has delivered data of the cut with number, although that is in lostCuts, which its
// directory held when the request arrived. The checker cannot tell this from the response of a node that has missed the recovery.
func (n *Node) requireSurvivingCut(number uint64, lostCuts []directory.LostInterval) {
	for _, lost := range lostCuts {
		if lost.After < int64(number) && int64(number) <= lost.Through {
			n.cluster.Failf("node %s has served cut %d after it has learned of the lost cuts %+v", n.Identity.Name, number, lost)
		}
	}
}
