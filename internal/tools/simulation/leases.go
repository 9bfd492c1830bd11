package simulation

import (
	"iter"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/leases"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	leaseClientsPerRegion = 2
	// maxStepPause exceeds a takeover by a client that does not pause.
	maxStepPause = time.Second
	// contendedClientCount includes one client that pauses, and one that does not, in each of two regions.
	contendedClientCount = 4
)

// leaseStore implements checker.LeaseStore.
type leaseStore struct {
	*Client
	isPausing bool
	// repeatsGrants makes half of the grants have a second attempt.
	repeatsGrants bool
	// pausingService is set by pauseRandomSteps.
	pausingService *leases.Service
	// checkingService runs checkLeaseOfPut, and passes its last step to receiveCheckedTxn.
	checkingService   *leases.Service
	receiveCheckedTxn func(*cutlinev1.Operation)
	// await returns once the request that start sends has called done.
	await func(start func(done func()))
}

// newLeaseStore returns a store whose methods run the cluster while they wait.
func (c *Cluster) newLeaseStore(nodes ...*Node) *leaseStore {
	return &leaseStore{Client: c.NewClient("leases", nodes...), await: func(start func(done func())) {
		Await(c, func(done func(struct{})) { start(func() { done(struct{}{}) }) })
	}}
}

// StartLeaseLoad adds clients of TTLs, leases and locks in every region to the load of StartLoad.
func (c *Cluster) StartLeaseLoad() {
	for index := range leaseClientsPerRegion * c.config.RegionCount {
		store := c.newLeaseStore(c.ListRegionNodes(index % c.config.RegionCount)...)
		store.isPausing = true
		store.repeatsGrants = true
		c.workload.runClient(store.Client, func(done func()) { store.startTrace((*checker.LeaseWorkload).RunTrace, done) })
	}
	for index := range contendedClientCount {
		store := c.newLeaseStore(c.ListRegionNodes(index / 2 % c.config.RegionCount)...)
		if index%2 == 0 {
			store.pauseRandomSteps()
		}
		c.workload.runClient(store.Client, func(done func()) { store.startTrace((*checker.LeaseWorkload).RunContendedTrace, done) })
	}
}

func (c *Cluster) listLeasePrefixes() (prefixes []string) {
	for _, cell := range c.Initial.Cells {
		prefixes = append(prefixes, GetKeyPrefix(cell))
	}
	return prefixes
}

// startTrace runs the workload as a coroutine, so that only one goroutine runs at a time.
func (s *leaseStore) startTrace(runTrace func(*checker.LeaseWorkload) bool, done func()) {
	getNextRequest, _ := iter.Pull(func(yield func(func(func())) bool) {
		s.await = func(start func(func())) { yield(start) }
		workload := checker.LeaseWorkload{Store: s, Random: s.random, Prefixes: s.cluster.listLeasePrefixes()}
		runTrace(&workload)
		workload.RecordTrace(&s.cluster.History)
	})
	var resumeTrace func()
	resumeTrace = func() {
		if start, isRunning := getNextRequest(); isRunning {
			start(resumeTrace)
			return
		}
		done()
	}
	resumeTrace()
}

func (s *leaseStore) GetTimestamp() checker.Timestamp { return s.cluster.GetTimestamp() }

func (s *leaseStore) Sleep(duration time.Duration) bool {
	s.await(func(done func()) { s.cluster.Scheduler.Schedule(duration, done) })
	return s.cluster.workload.isRunning
}

// callLeaseService makes one attempt of a method of leases.Service.
func callLeaseService[Message, Response any](
	s *leaseStore,
	method func(*leases.Service, leases.Caller, Message, time.Duration, func(Response, error)),
	request Message,
) (response Response, err error) {
	s.await(func(done func()) {
		Request(
			chooseElement(s.random, s.nodes),
			2*attemptTimeout,
			func(running *node.Node, respond func(Response, error)) {
				method(running.Leases, leases.Caller{}, request, attemptTimeout, respond)
			},
			func(received Response, receivedErr error) {
				response, err = received, receivedErr
				done()
			},
		)
	})
	return response, err
}

// sendGrantAs sends request with the headers of caller.
func sendGrantAs(store *leaseStore, caller leases.Caller, request *cutlinev1.GrantLeaseRequest) (*cutlinev1.Lease, error) {
	return callLeaseService(store, func(
		service *leases.Service, _ leases.Caller, request *cutlinev1.GrantLeaseRequest, timeout time.Duration,
		done func(*cutlinev1.Lease, error),
	) {
		service.GrantLease(caller, request, timeout, done)
	}, request)
}

func (s *leaseStore) GrantLease(ttl time.Duration) (int64, error) {
	request := &cutlinev1.GrantLeaseRequest{TtlMs: uint64(ttl.Milliseconds())}
	if s.repeatsGrants && s.random.IntN(2) == 0 {
		return s.grantTwice(request)
	}
	granted, err := callLeaseService(s, (*leases.Service).GrantLease, request)
	return granted.GetId(), err
}

// grantTwice repeats request through a node of any region, and requires that the attempts grant one lease (I9).
func (s *leaseStore) grantTwice(request *cutlinev1.GrantLeaseRequest) (int64, error) {
	identified := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT}
	s.prepareOperation(identified)
	request.Options = &cutlinev1.WriteOptions{RequestId: identified.RequestId, Deadline: identified.Deadline}
	caller := leases.Caller{LeaseRegion: s.nodes[0].Identity.Region}
	first, firstErr := sendGrantAs(s, caller, request)
	elsewhere := &leaseStore{Client: new(*s.Client), await: s.await}
	elsewhere.nodes = s.cluster.Nodes
	second, secondErr := sendGrantAs(elsewhere, caller, request)
	if firstErr != nil {
		return second.GetId(), secondErr
	}
	if secondErr == nil && second.Id != first.Id {
		s.cluster.Failf("two attempts of one grant have returned the leases %x and %x", first.Id, second.Id)
	}
	return first.Id, nil
}

func (s *leaseStore) RenewLease(id int64) error {
	response, err := callLeaseService(s, (*leases.Service).RenewLeases, &cutlinev1.RenewLeasesRequest{Ids: []int64{id}})
	if err == nil && response.Renewals[0].Error != nil {
		return response.Renewals[0].Error
	}
	return err
}

func (s *leaseStore) RevokeLease(id int64) error {
	_, err := callLeaseService(s, (*leases.Service).RevokeLease, &cutlinev1.RevokeLeaseRequest{Id: id})
	return err
}

// executeUnrecorded is Client.Execute without a record in the History.
func (s *leaseStore) executeUnrecorded(operation *cutlinev1.Operation) (result *cutlinev1.Result, err error) {
	s.prepareOperation(operation)
	s.await(func(done func()) {
		s.startAttempt(operation, 1, func(received *cutlinev1.Result) {
			result = received
			done()
		})
	})
	if result.Error != nil {
		return nil, result.Error
	}
	return result, nil
}

// PutKey sometimes acts as a node that pauses between the check of the lease and the write. Injected
// faults rarely hit that interval.
func (s *leaseStore) PutKey(request *cutlinev1.PutRequest) (int64, error) {
	operation, failure := request.BuildTxn().BuildOperation()
	if failure != nil {
		return 0, failure
	}
	if s.isPausing && request.TtlMs == 0 && s.random.IntN(4) == 0 {
		checked, err := s.checkLeaseOfPut(request)
		if err == nil {
			operation = checked
			s.Sleep(chooseDuration(s.random, 0, maxFaultDuration))
		}
	}
	execute := s.executeUnrecorded
	if s.pausingService != nil && request.TtlMs == 0 {
		execute = func(operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
			return s.executeStepped(s.pausingService, operation, s.tokens[request.FenceLease])
		}
	}
	result, err := execute(operation)
	if err != nil {
		return 0, err
	}
	response, err := result.DecodeTxn()
	if err == nil && !response.Succeeded {
		return 0, cutlinev1.NewRevisionMismatchError(request.Key, request.GetIfRevision(), result.Revision)
	}
	// A test that names no token uses that of the first key of the lease.
	if _, hasToken := s.tokens[request.Lease]; !hasToken && request.Lease != 0 {
		s.tokens[request.Lease] = lease.Token{Key: request.Key, Revision: result.Revision}
	}
	return result.Revision, err
}

func (s *leaseStore) PutFencedKey(request *cutlinev1.PutRequest, lock string, lockRevision int64) (int64, error) {
	s.tokens[request.FenceLease] = lease.Token{Key: []byte(lock), Revision: lockRevision}
	return s.PutKey(request)
}

func (s *leaseStore) GetRevision(key string) (int64, error) {
	result, err := s.executeUnrecorded(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)})
	return result.GetRow().GetRevision(), err
}

func (s *leaseStore) GetKey(key string) error {
	result, err := s.executeUnrecorded(
		&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)},
	)
	if err == nil && result.Row == nil {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "key %q does not exist", key)
	}
	return err
}

// readFinalLeaseRows waits until the keys of all traces have expired. The checker names those that remain.
func (c *Cluster) readFinalLeaseRows() {
	if len(c.History.Leases.Traces) == 0 {
		return
	}
	store := c.newLeaseStore(c.Nodes...)
	for deadline := c.Scheduler.GetTime() + RecoveryTimeout; c.Scheduler.GetTime() < deadline; {
		var rows []checker.Row
		for _, prefix := range c.listLeasePrefixes() {
			rows = append(rows, store.listRows(prefix+checker.LeaseKeyMarker)...)
		}
		if c.History.Leases.SetFinalRows(rows) {
			return
		}
		c.Scheduler.RunFor(time.Second)
	}
}

func (s *leaseStore) listRows(prefix string) (rows []checker.Row) {
	for keys := keyspace.NewPrefixRange([]byte(prefix)); len(keys.Start) > 0; {
		s.cluster.retryUntilSuccess("a list of "+prefix, func() (checker.Outcome, string) {
			list := &cutlinev1.Operation{
				Type: cutlinev1.OperationType_OPERATION_TYPE_LIST,
				Key:  keys.Start,
				End:  keys.End,
			}
			result, err := s.executeUnrecorded(list)
			if err != nil {
				return checker.ClassifyError(err), err.Error()
			}
			for _, row := range result.Rows {
				rows = append(rows, checker.Row{Key: checker.ByteString(row.Key), Revision: row.Revision})
			}
			keys.Start = result.NextKey
			return checker.OutcomeOK, ""
		})
	}
	return rows
}
