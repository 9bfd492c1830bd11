package stream

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/certificates/certtest"
	"github.com/muralto/cutline/internal/policy"
)

// sendGets returns a new session that has sent getCount gets, and takes no response.
func sendGets(t *testing.T, server *Server, shared *dispatcher, getCount int) *session {
	t.Helper()
	message, err := buildBatch(typeGet, getCount).MarshalVT()
	checkSuccess(t, err)
	opened := server.openSession(shared, func() {})
	t.Cleanup(opened.closeSession)
	checkSuccess(t, shared.addRequest(opened, message))
	shared.executeOperations()
	return opened
}

func TestOverloadedDispatcherServesLightConnection(t *testing.T) {
	server := NewServer(t.Context(), t.Context(), t.Context(), 1)
	shared := newDispatcher(&fakeBackend{handleOperation: func(*cutlinev1.Operation, func(*cutlinev1.Result)) {}})
	for range maxDispatchedOperations / cutlinev1.MaxBatchOperations {
		sendGets(t, server, shared, cutlinev1.MaxBatchOperations)
	}
	heavyCount := sendGets(t, server, shared, cutlinev1.MaxBatchOperations).getRunningCount()
	lightCount := sendGets(t, server, shared, 10).getRunningCount()
	if heavyCount != 0 || lightCount != 10 {
		t.Fatalf("%d heavy and %d light operations were admitted; expected 0 and 10", heavyCount, lightCount)
	}
}

func TestUnsentResultsOfAllSessionsAreBounded(t *testing.T) {
	server := NewServer(t.Context(), t.Context(), t.Context(), 1)
	row := &cutlinev1.Row{Value: make([]byte, cutlinev1.MaxValueBytes)}
	shared := newDispatcher(&fakeBackend{handleOperation: func(get *cutlinev1.Operation, done func(*cutlinev1.Result)) {
		done(&cutlinev1.Result{Id: get.Id, Row: row})
	}})
	var sessions []*session
	totalBytes := 0
	for range 12 {
		opened := sendGets(t, server, shared, 30)
		if opened.unsentBytes < len(row.Value) {
			t.Fatal("a session without unsent results got no row")
		}
		sessions = append(sessions, opened)
		totalBytes += opened.unsentBytes
	}
	if limit := maxNodeUnsentBytes + len(sessions)*accountStepBytes; totalBytes > limit {
		t.Fatalf("%d bytes are unsent; expected at most %d", totalBytes, limit)
	}
	for _, opened := range sessions {
		opened.closeSession()
	}
	if server.GetUnsentBytes() != 0 {
		t.Fatalf("%d bytes are accounted without a session", server.GetUnsentBytes())
	}
}

// immediateBackend answers all operations with one reused result.
type immediateBackend struct {
	fakeBackend
	result cutlinev1.Result
}

func (b *immediateBackend) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	for _, operation := range operations {
		b.result.Id = operation.Id
		done(&b.result)
	}
}

func TestSessionDoesNotAllocatePerOperation(t *testing.T) {
	const operationCount = 1000
	shared := newDispatcher(&immediateBackend{result: cutlinev1.Result{Row: &cutlinev1.Row{Value: []byte("value")}}})
	current := NewServer(t.Context(), t.Context(), t.Context(), 1).openSession(shared, func() {})
	defer current.closeSession()
	message, err := buildBatch(typeGet, operationCount).MarshalVT()
	checkSuccess(t, err)
	allocationCount := testing.AllocsPerRun(50, func() {
		checkSuccess(t, shared.addRequest(current, message))
		shared.executeOperations()
		taken, _, _ := current.takeResponse(time.Second)
		taken.releaseResponse()
	})
	// The race detector makes pools drop some responses.
	if allocationCount > 20 || shared.usedCount.Load() != 0 {
		t.Fatalf("%d operations made %v allocations, and %d slots are in use", operationCount, allocationCount, shared.usedCount.Load())
	}
}

func TestDispatcherRefusesExcessUntilOperationsFinish(t *testing.T) {
	var finishers []func()
	shared := newDispatcher(&fakeBackend{handleOperation: func(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
		finishers = append(finishers, func() { done(&cutlinev1.Result{Id: operation.Id}) })
	}})
	server := NewServer(t.Context(), t.Context(), t.Context(), 1)
	message, err := buildBatch(typeGet, cutlinev1.MaxBatchOperations).MarshalVT()
	checkSuccess(t, err)
	sendBatch := func() *session {
		opened := server.openSession(shared, func() {})
		t.Cleanup(opened.closeSession)
		checkSuccess(t, shared.addRequest(opened, message))
		shared.executeOperations()
		return opened
	}
	for range maxDispatchedOperations / cutlinev1.MaxBatchOperations {
		sendBatch()
	}
	taken, _, _ := sendBatch().takeResponse(time.Second)
	var response cutlinev1.BatchResponse
	checkSuccess(t, response.UnmarshalVT(taken.frame[frames.HeaderBytes:]))
	if len(finishers) != maxDispatchedOperations || len(response.Results) != cutlinev1.MaxBatchOperations {
		t.Fatalf("%d operations were executed, and %d of the excess answered", len(finishers), len(response.Results))
	}
	if code := response.Results[0].Error.GetCode(); code != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED {
		t.Fatalf("the code is %v; expected OVERLOADED", code)
	}

	// No session takes its responses, yet all slots become free.
	for _, finish := range finishers {
		finish()
	}
	if sendBatch(); len(finishers) != maxDispatchedOperations+cutlinev1.MaxBatchOperations {
		t.Fatalf("%d operations were executed after the recovery", len(finishers)-maxDispatchedOperations)
	}
}

const typeGet = cutlinev1.OperationType_OPERATION_TYPE_GET

type fakeBackend struct {
	handleOperation func(operation *cutlinev1.Operation, done func(*cutlinev1.Result))
}

func (*fakeBackend) IsSlowForClient(uint64) bool { return false }
func (*fakeBackend) GetClusterTime() int64       { return 1 }

func (f *fakeBackend) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	for _, operation := range operations {
		f.handleOperation(operation, done)
	}
}

// buildBatch returns count operations of operationType with the IDs 0 to count-1.
func buildBatch(operationType cutlinev1.OperationType, count int) *cutlinev1.BatchRequest {
	request := &cutlinev1.BatchRequest{}
	for index := range count {
		request.Operations = append(request.Operations, &cutlinev1.Operation{Id: uint64(index), Type: operationType, Key: []byte("key")})
	}
	return request
}

func checkSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
func TestOverloadShedsThePrincipalThatCausesIt(t *testing.T) {
	startedCount := 0
	shared := newDispatcher(&fakeBackend{handleOperation: func(*cutlinev1.Operation, func(*cutlinev1.Result)) { startedCount++ }})
	server := NewServer(t.Context(), t.Context(), t.Context(), 1)
	openCaller := startGuard(t)
	sendBatch := func(name string, operationCount int) (acceptedCount int) {
		request := buildBatch(typeGet, operationCount)
		for _, operation := range request.Operations {
			operation.Key = []byte("own/a")
		}
		message, err := request.MarshalVT()
		checkSuccess(t, err)
		opened, previousCount := server.openSession(shared, func() {}), startedCount
		t.Cleanup(opened.closeSession)
		opened.setCaller(openCaller(name))
		checkSuccess(t, shared.addRequest(opened, message))
		shared.executeOperations()
		return startedCount - previousCount
	}
	for range maxDispatchedOperations / cutlinev1.MaxBatchOperations {
		sendBatch("admin", cutlinev1.MaxBatchOperations)
	}
	actual := []int{sendBatch("admin", 1), sendBatch("service", minorPrincipalOperations), sendBatch("service", 1)}
	if expected := []int{0, minorPrincipalOperations, 0}; !slices.Equal(actual, expected) {
		t.Fatalf("%v operations were accepted; expected %v", actual, expected)
	}
}

// startGuard returns a function that authenticates a client. The principal "service" administers the prefix own/.
func startGuard(t *testing.T) (openCaller func(name string) *access.Caller) {
	grant := &cutlinev1.Grant{Principal: "service", Prefix: []byte("own/"), Level: access.Admin}
	request := &cutlinev1.UpdateAccessRequest{Grants: []*cutlinev1.Grant{grant}}
	rules, failure := policy.UpdateAccess(new(directory.Access), directory.AdminPrincipalID, request)
	if failure != nil {
		t.Fatal(failure)
	}
	current := &directory.Directory{ClusterID: "cluster", Access: rules}
	authority := certtest.NewAuthority(t)
	guard := access.NewGuard(authority.IssueStore(certificates.RoleNode, "n1"),
		func() *directory.Directory { return current }, func() time.Duration { return 1 }, slog.New(slog.DiscardHandler))
	return func(name string) *access.Caller {
		caller, err := guard.OpenCaller(t.Context(), authority.IssueState(certificates.RoleClient, name))
		checkSuccess(t, err)
		return caller
	}
}
