package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

// twoPhaseScenario has no load. The home of its transactions is in region 2, their other part in region 1, and their
// coordinator in region 0.
type twoPhaseScenario struct {
	*scenario
	homeCell, partCell   directory.GroupID
	homeKey, partKey     string
	homeNodes, partNodes []*Node
	coordinator          *Node
}

func runTwoPhaseScenario(t *testing.T, run func(s *twoPhaseScenario)) {
	options := scenarioOptions{Config: Config{RegionCount: 3, HasRecoveries: true}, seedCount: 2}
	options.Budgets.DiskReserveBytes = 64 << 20
	runSeeds(t, options, func(base *scenario) {
		base.StopLoad()
		s := &twoPhaseScenario{scenario: base, coordinator: base.Nodes[1], homeKey: "r02/~home", partKey: "r01/~part"}
		s.homeNodes = s.ListRegionNodes(2)
		s.partNodes = s.ListRegionNodes(1)
		s.homeCell = s.Initial.Cells[s.Initial.FindCellIndex([]byte(s.homeKey))].ID
		s.partCell = s.Initial.Cells[s.Initial.FindCellIndex([]byte(s.partKey))].ID
		for _, prefix := range []string{"r01/~", "r02/~"} {
			s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("scenario", s.Nodes[0]).DeclareCrossCell(prefix, done) }))
		}
		s.Scheduler.RunFor(2 * time.Second)
		run(s)
	})
}

func buildIncrements(keys ...string) *cutlinev1.Operation {
	var txn client.Txn
	for _, key := range keys {
		txn.Then = append(txn.Then, client.OpIncrement(key, 1))
	}
	operation, _ := txn.BuildOperation()
	return operation
}

// startUnrecorded makes one call, which is not in the History.
func startUnrecorded(gateway *Node, operation *cutlinev1.Operation, timeout time.Duration, done func(*cutlinev1.Result)) {
	operation.TimeoutMs = uint32(timeout.Milliseconds())
	Request(gateway, timeout+5*time.Second, func(running *node.Node, respond func(*cutlinev1.Result, error)) {
		running.Gateway.Execute([]*cutlinev1.Operation{operation}, func(result *cutlinev1.Result) { respond(result.CloneVT(), nil) })
	}, func(result *cutlinev1.Result, err error) {
		if err != nil {
			result = &cutlinev1.Result{Error: cutlinev1.ConvertError(err)}
		}
		done(result)
	})
}

func (s *scenario) executeUnrecorded(gateway *Node, operation *cutlinev1.Operation, timeout time.Duration) *cutlinev1.Result {
	return Await(s.Cluster, func(done func(*cutlinev1.Result)) { startUnrecorded(gateway, operation, timeout, done) })
}

func buildKeyOperation(operationType cutlinev1.OperationType, key string) *cutlinev1.Operation {
	return &cutlinev1.Operation{Type: operationType, Key: []byte(key)}
}

func (s *twoPhaseScenario) countIntents() (count int) {
	for _, member := range s.partNodes {
		count = max(count, len(member.GetRunning().Replicas.GetOutline(s.partCell).Intents))
	}
	return count
}

func hasCommitState(member *Node) bool { return member.GetRunning().Replicas.GetCommitStateBytes() > 0 }

// startTransfer returns once the part is prepared, or once the home has decided.
func (s *twoPhaseScenario) startTransfer(awaitsDecision bool) {
	startUnrecorded(s.coordinator, buildIncrements(s.homeKey, s.partKey), 10*time.Second, func(*cutlinev1.Result) {})
	s.stepUntil(time.Second, "the part is prepared", func() bool { return s.countIntents() > 0 })
	if awaitsDecision {
		s.stepUntil(time.Second, "the home has decided", func() bool { return slices.ContainsFunc(s.homeNodes, hasCommitState) })
	}
}

// requireCounters requires that both keys have the value expected within timeout. "" stands for absent keys.
func (s *twoPhaseScenario) requireCounters(expected string, timeout time.Duration) {
	for _, key := range []string{s.partKey, s.homeKey} {
		result := s.executeUnrecorded(s.partNodes[0], buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_GET, key), timeout)
		s.require(result.Error == nil && string(result.Row.GetValue()) == expected, "key %q is %v; expected %q", key, result, expected)
	}
}

func (s *twoPhaseScenario) waitForCleanup() {
	s.WaitUntil(failoverTimeout, "no intent or decision remains", func() bool {
		return !slices.ContainsFunc(slices.Concat(s.homeNodes, s.partNodes), hasCommitState)
	})
}

func TestTwoPhaseContinuesWithoutCoordinator(t *testing.T) {
	for expected, isDecided := range map[string]bool{"": false, "1": true} {
		t.Run(fmt.Sprint("decided=", isDecided), func(t *testing.T) {
			runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
				s.startTransfer(isDecided)
				s.coordinator.Kill()
				s.requireCounters(expected, 1800*time.Millisecond)
				s.waitForCleanup()
			})
		})
	}
}

func TestTwoPhaseCommitsAfterPartition(t *testing.T) {
	for name, partition := range map[string]func(s *twoPhaseScenario){
		// The outcome of the Decide stays unknown to the coordinator, which still reaches the part.
		"home": func(s *twoPhaseScenario) { s.partitionNodes(s.homeNodes...) },
		// Every Resolve fails, until after the deadline of the request.
		"part": func(s *twoPhaseScenario) { s.partitionNodes(s.partNodes...) },
	} {
		t.Run(name, func(t *testing.T) {
			runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
				s.startTransfer(true)
				partition(s)
				s.Scheduler.RunFor(15 * time.Second)
				restartNodes(slices.Concat(s.homeNodes, s.partNodes)...)
				s.Network.Heal()
				deadline := s.Scheduler.GetTime() + 2*failoverTimeout
				s.WaitUntil(2*failoverTimeout, "the gateway of the reads runs", func() bool { return s.partNodes[0].GetRunning() != nil })
				s.requireCounters("1", deadline-s.Scheduler.GetTime())
				s.require(s.Scheduler.GetTime() <= deadline, "the reads end at %v; expected at most %v", s.Scheduler.GetTime(), deadline)
				s.waitForHealth()
				s.waitForCleanup()
			})
		})
	}
}

func TestTwoPhaseReportsKeysInDoubtUntilRecovery(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		const get, put = cutlinev1.OperationType_OPERATION_TYPE_GET, cutlinev1.OperationType_OPERATION_TYPE_PUT
		s.MirrorPrefix("r02", "r00")
		s.startTransfer(false)
		s.Scheduler.RunFor(50 * time.Millisecond)
		for _, victim := range s.homeNodes {
			victim.Destroy()
		}
		s.Scheduler.RunFor(time.Second)
		for index := range 20 {
			startUnrecorded(s.coordinator, buildIncrements(s.homeKey, fmt.Sprint(s.partKey, index)), time.Second, func(*cutlinev1.Result) {})
			s.Scheduler.RunFor(100 * time.Millisecond)
			s.require(s.countIntents() == 1, "%d parts are prepared for a lost home", s.countIntents())
		}
		for _, operationType := range []cutlinev1.OperationType{get, put} {
			refusal := s.executeUnrecorded(s.partNodes[0], buildKeyOperation(operationType, s.partKey), time.Second).Error
			namesBoth := strings.Contains(refusal.GetMessage(), s.partKey) && strings.Contains(refusal.Message, fmt.Sprint("cell ", s.homeCell))
			s.require(refusal.IsKeyLocked() && namesBoth && !strings.Contains(refusal.String(), s.homeKey), "%v ended with %v", operationType, refusal)
			other := s.executeUnrecorded(s.partNodes[0], buildKeyOperation(operationType, s.partKey+"0"), time.Second)
			s.require(other.Error == nil, "%v of another key ended with %v", operationType, other.Error)
		}
		leader, _ := s.getRoles(s.partCell)
		s.require(leader.GetRunning().BuildHealthReport().HasWarning(health.KindTxnInDoubt), "the leader has no warning")

		// Before the deadline of the transfer, its coordinator could commit a new attempt in the recovered home.
		s.Scheduler.RunFor(10 * time.Second)
		plan, err := s.requestRecovery(newPrefixRecovery("r02"), s.partNodes...)
		s.requireSuccess(err)
		listed := plan.Transactions
		s.require(len(listed) == 1 && string(listed[0].Key) == s.partKey && string(listed[0].HomeKey) == s.homeKey, "the plan lists %v", listed)
		s.RecoverGroups(newPrefixRecovery("r02"), s.partNodes...)
		s.requireCounters("", 30*time.Second)
	})
}

// The coordinator still runs, so it may commit a new attempt in the recovered home.
func TestTwoPhaseIsAtomicAcrossRecoveryBeforeItsDeadline(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		s.MirrorPrefix("r02", "r00")
		s.startTransfer(false)
		s.Scheduler.RunFor(50 * time.Millisecond)
		for _, victim := range s.homeNodes {
			victim.Destroy()
		}
		s.Scheduler.RunFor(5 * time.Second)
		s.RecoverGroups(newPrefixRecovery("r02"), s.partNodes...)
		s.Scheduler.RunFor(10 * time.Second)
		home := s.executeUnrecorded(s.partNodes[0], buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_GET, s.homeKey), 30*time.Second)
		counter := string(home.Row.GetValue())
		s.require(home.Error == nil && (counter == "" || counter == "1"), "the home key is %v; expected at most one increment", home)
		s.requireCounters(counter, 30*time.Second)
	})
}

func TestTwoPhaseResolvesOnFullDisks(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		s.startTransfer(true)
		s.partitionNodes(s.partNodes...)
		for _, member := range s.partNodes {
			member.SetDiskCapacity(48 << 20)
		}
		s.Scheduler.RunFor(3 * time.Second)
		s.Network.Heal()
		s.requireCounters("1", failoverTimeout)
		refused := s.executeUnrecorded(s.coordinator, buildIncrements(s.homeKey, s.partKey), failoverTimeout)
		s.require(refused.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, "a transaction ended with %v", refused)
		s.requireCounters("1", time.Second)
		deletion, _ := client.Txn{Then: []client.Op{client.OpDelete(s.homeKey), client.OpDelete(s.partKey)}}.BuildOperation()
		s.executeUnrecorded(s.coordinator, deletion, failoverTimeout)
		s.requireCounters("", time.Second)
	})
}

// Transactions always wait for the key, so it is never unlocked between two entries.
func TestTwoPhaseStarvesNoRequestOnHotKey(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		isStopped, commitCount := false, 0
		var sendTransfer func()
		sendTransfer = func() {
			startUnrecorded(s.partNodes[0], buildIncrements(s.homeKey, s.partKey), 10*time.Second, func(result *cutlinev1.Result) {
				s.require(result.Error == nil, "a transaction ended with %v", result.Error)
				commitCount++
				if !isStopped {
					sendTransfer()
				}
			})
		}
		for range 3 {
			sendTransfer()
		}
		s.Scheduler.RunFor(time.Second)
		readTxn, _ := client.Txn{Then: []client.Op{client.OpGet(s.partKey)}}.BuildOperation()
		for _, operation := range []*cutlinev1.Operation{
			buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_GET, s.partKey),
			buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_LIST, s.partKey),
			buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, s.partKey), readTxn,
		} {
			result := s.executeUnrecorded(s.partNodes[1], operation, 500*time.Millisecond)
			s.require(result.Error == nil, "%v ended with %v", operation.Type, result.Error)
		}
		isStopped = true
		s.Scheduler.RunFor(2 * time.Second)
		s.requireCounters(fmt.Sprint(commitCount), time.Second)
	})
}

func TestTwoPhaseRefusesStepsOfClients(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		forget := buildKeyOperation(cutlinev1.OperationForget, s.homeKey)
		s.NewClient("scenario").prepareOperation(forget)
		result := s.executeUnrecorded(s.homeNodes[0], forget, time.Second)
		s.require(result.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID, "a Forget ended with %v", result)
	})
}

func TestTwoPhaseCommitsAboveRevisionOfEachPart(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		early := buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, s.partKey)
		early.AfterRevision = s.GetTrueTime() + (800 * time.Millisecond).Microseconds()
		previous := s.executeUnrecorded(s.partNodes[0], early, time.Second)
		committed := s.executeUnrecorded(s.coordinator, buildIncrements(s.homeKey, s.partKey), time.Second)
		s.require(previous.Error == nil && committed.Revision > previous.Revision, "%v follows %v", committed, previous)
		s.requireCounters("1", time.Second)
	})
}

func TestTwoPhaseWorksOnEachNodeDirectlyAfterDeclaration(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		for index, gateway := range s.Nodes {
			prefix := fmt.Sprintf("r01/new-%d/", index)
			s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("scenario", s.Nodes[0]).DeclareCrossCell(prefix, done) }))
			result := s.executeUnrecorded(gateway, buildIncrements(s.homeKey, prefix), failoverTimeout)
			s.require(result.Error == nil, "the transaction on node %s ended with %v", gateway.Identity.Name, result.Error)
		}
	})
}

// The home has committed the first attempt. The retry reaches a node that lacks the declaration, and another cell.
func TestTwoPhaseRetryOnOutdatedNodeSettlesNothing(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		outdated := s.partNodes[2]
		// The nodes of a region pass the directory to each other, so none of them may hear from the root.
		// They reach only the coordinator, which therefore must have no root replica.
		s.coordinator = excludeNodes(s.Nodes, slices.Concat(s.ListReplicaNodes(rootID), s.partNodes)...)[0]
		isCoordinator := func(member *Node) bool { return member == s.coordinator }
		s.blockLinks(s.partNodes, slices.DeleteFunc(slices.Concat(s.ListRegionNodes(0), s.homeNodes), isCoordinator))
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("scenario", s.Nodes[0]).DeclareCrossCell("r01/new/", done) }))
		request, _ := client.Txn{Then: []client.Op{client.OpPut("r01/new/a", nil), client.OpIncrement(s.homeKey, 1)}}.BuildOperation()
		s.NewClient("scenario").prepareOperation(request)
		committed := s.executeUnrecorded(s.coordinator, request, failoverTimeout)
		retry := s.executeUnrecorded(outdated, request, failoverTimeout)
		version := outdated.GetRunning().GetDirectory().Version
		s.require(version < s.coordinator.GetRunning().GetDirectory().Version, "directory %d is not outdated", version)
		isUnsettled := retry.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID && retry.Revision == 0
		s.require(committed.Error == nil && isUnsettled, "the retry of %v ended with %v", committed, retry)
	})
}

func TestTwoPhaseServesOtherHomesWhileOneIsUnreachable(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		s.partitionNodes(s.homeNodes...)
		blocked, _ := client.Txn{Then: []client.Op{client.OpPut(s.homeKey, make([]byte, 100<<10)), client.OpGet(s.partKey)}}.BuildOperation()
		for range 40 {
			for range 20 {
				startUnrecorded(s.coordinator, blocked, time.Minute, func(*cutlinev1.Result) {})
				s.Scheduler.RunFor(25 * time.Millisecond)
			}
			result := s.executeUnrecorded(s.coordinator, buildIncrements(s.partKey+"1", s.partKey+"2"), time.Second)
			s.require(result.Error == nil, "a transaction with a reachable home ended with %v", result.Error)
		}
	})
}

// The request of a transaction does not show the size of its votes, which wait for those of its slowest part.
func TestTwoPhaseBoundsVotesWhileOnePartIsUnreachable(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		const txnCount = 200
		gateway, largeKey, unreachableKey := s.partNodes[0], s.partKey+"-large", s.homeKey
		put := buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_PUT, largeKey)
		put.Value = make([]byte, 512<<10)
		s.require(s.executeUnrecorded(gateway, put, 5*time.Second).Error == nil, "the put failed")
		reads := []client.Op{client.OpGet(s.partKey), client.OpGet(largeKey), client.OpGet(unreachableKey)}
		blocked, _ := client.Txn{Then: reads}.BuildOperation()
		s.partitionNodes(s.homeNodes...)
		refusedCount := 0
		for range txnCount {
			startUnrecorded(gateway, blocked, 2*time.Second, func(result *cutlinev1.Result) {
				if strings.Contains(result.Error.GetMessage(), "bytes of votes") {
					refusedCount++
				}
			})
			s.Scheduler.RunFor(2 * time.Millisecond)
		}
		result := s.executeUnrecorded(gateway, buildIncrements(s.partKey+"1", s.partKey+"2"), time.Second)
		s.require(result.Error == nil, "a transaction with small votes ended with %v", result.Error)
		s.Scheduler.RunFor(3 * time.Second)
		s.require(refusedCount > 0, "none of %d transactions was refused for its votes", txnCount)

		s.Network.Heal()
		s.WaitUntil(failoverTimeout, "a transaction with a large vote succeeds", func() bool {
			return s.executeUnrecorded(gateway, blocked, 2*time.Second).Error == nil
		})
	})
}

// The release of a lease waits for a key in doubt. That must not look like the failure of its cell.
func TestLeasedKeyInDoubtDelaysNoOtherLease(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		const ttl = 2 * time.Second
		store := s.newLeaseStore(s.partNodes...)
		putLeasedKey := func(key string) {
			_, err := store.PutKey(&cutlinev1.PutRequest{Key: []byte(key), Value: []byte("0"), Lease: store.requireLease(ttl)})
			s.requireSuccess(err)
		}
		putLeasedKey(s.partKey)
		s.startTransfer(false)
		s.partitionNodes(s.homeNodes...)
		s.Scheduler.RunFor(4 * ttl)
		var keys []string
		for index := range 20 {
			keys = append(keys, fmt.Sprint(s.partKey, index))
			putLeasedKey(keys[index])
		}
		s.Scheduler.RunFor(ttl + 1500*time.Millisecond)
		s.require(s.countIntents() > 0, "no key is in doubt")
		remaining := slices.DeleteFunc(keys, store.isAbsent)
		s.require(len(remaining) == 0, "keys %q remain after the end of their leases", remaining)
		s.Network.Heal()
		s.WaitUntil(failoverTimeout, "no key is in doubt", func() bool { return s.countIntents() == 0 })
		s.Scheduler.RunFor(3 * ttl)
		s.require(store.isAbsent(s.partKey), "key %q remains after the end of its lease", s.partKey)
	})
}
