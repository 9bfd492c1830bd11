package stream

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/certificates/certtest"
	"github.com/muralto/cutline/internal/policy"
)

// overloadLoop starts maxLoopOperations gets, in several sessions of caller.
func (f *fixture) overloadLoop(caller *access.Caller) {
	for range maxLoopOperations / cutlinev1.MaxBatchOperations {
		opened := f.openSession(caller)
		opened.isBlocked = true
		opened.sendGets(cutlinev1.MaxBatchOperations, 0)
	}
	if len(f.running) != maxLoopOperations {
		f.t.Fatalf("%d operations are running; expected %d", len(f.running), maxLoopOperations)
	}
}

func TestOverloadedLoopServesLightConnection(t *testing.T) {
	f := newFixture(t)
	f.overloadLoop(nil)
	heavyCount := f.openSession(nil).sendGets(cutlinev1.MaxBatchOperations, 0)
	lightCount := f.openSession(nil).sendGets(10, 0)
	if heavyCount != 0 || lightCount != 10 {
		t.Fatalf("%d heavy and %d light operations were admitted; expected 0 and 10", heavyCount, lightCount)
	}
}

func TestLoopAlsoAdmitsOperationsThatNetworkDelays(t *testing.T) {
	f := newFixture(t)
	f.overloadLoop(nil)
	f.transitDelay = maxLoopDelay / 2
	for range maxLoopOperations / cutlinev1.MaxBatchOperations {
		f.openSession(nil).sendGets(cutlinev1.MaxBatchOperations, 0)
	}
	if expected := maxLoopOperations * 3 / 2; len(f.running) != expected {
		t.Fatalf("%d operations are running; expected %d", len(f.running), expected)
	}
}

func TestUnsentResultsOfAllSessionsAreBounded(t *testing.T) {
	f := newFixture(t)
	f.result.Row = &cutlinev1.Row{Value: make([]byte, cutlinev1.MaxValueBytes)}
	var sessions []*fakeCarrier
	totalBytes := 0
	for range 12 {
		opened := f.openSession(nil)
		opened.isBlocked = true
		f.finishOperations(opened.sendGets(30, 0))
		if opened.responses.sizeBytes < cutlinev1.MaxValueBytes {
			t.Fatal("a session without unsent results got no row")
		}
		sessions = append(sessions, opened)
		totalBytes += opened.responses.sizeBytes
	}
	if limit := flow.MaxClientBytes + len(sessions)*accountStepBytes; totalBytes > limit {
		t.Fatalf("%d bytes are unsent; expected at most %d", totalBytes, limit)
	}
	for _, opened := range sessions {
		opened.closeSession()
	}
	if f.server.config.Memory.GetResponseBytes() != 0 {
		t.Fatalf("%d bytes are accounted without a session", f.server.config.Memory.GetResponseBytes())
	}
}

func TestSessionDoesNotAllocatePerOperation(t *testing.T) {
	const operationCount = 1000
	f := newFixture(t)
	f.result.Row = &cutlinev1.Row{Value: []byte("value")}
	opened := f.openSession(nil)
	message := encodeGets(operationCount, 0)
	allocationCount := testing.AllocsPerRun(50, func() {
		opened.handleRequest(message)
		f.finishOperations(operationCount)
	})
	// The race detector makes pools drop some responses.
	if runningCount := opened.loop.runningCount; allocationCount > 20 || runningCount != 0 {
		t.Fatalf("%d operations made %v allocations, and %d are running", operationCount, allocationCount, runningCount)
	}
}

func TestLoopRefusesExcessUntilOperationsFinish(t *testing.T) {
	f := newFixture(t)
	f.overloadLoop(nil)
	refused := f.openSession(nil)
	startedCount := refused.sendGets(cutlinev1.MaxBatchOperations, 0)
	results := refused.decodeLastResponse().Results
	if startedCount != 0 || len(results) != cutlinev1.MaxBatchOperations {
		t.Fatalf("%d excess operations were executed, and %d answered", startedCount, len(results))
	}
	if code := results[0].Error.GetCode(); code != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED {
		t.Fatalf("the code is %v; expected OVERLOADED", code)
	}

	// No client reads these results, yet the loop recovers.
	f.finishOperations(maxLoopOperations)
	if startedCount := refused.sendGets(cutlinev1.MaxBatchOperations, 0); startedCount != cutlinev1.MaxBatchOperations {
		t.Fatalf("%d operations were executed after the recovery", startedCount)
	}
}

func TestOverloadShedsThePrincipalThatCausesIt(t *testing.T) {
	f := newFixture(t)
	openCaller := startGuard(t)
	sendGets := func(name string, getCount int) int { return f.openSession(openCaller(name)).sendGets(getCount, 0) }
	f.overloadLoop(openCaller("admin"))
	actual := []int{sendGets("admin", 1), sendGets("service", minorPrincipalOperations), sendGets("service", 1)}
	if expected := []int{0, minorPrincipalOperations, 0}; !slices.Equal(actual, expected) {
		t.Fatalf("%v operations were accepted; expected %v", actual, expected)
	}
}

func TestClosedSessionReleasesItsPendingOperations(t *testing.T) {
	f := newFixture(t)
	caller := startGuard(t)("service")
	opened := f.openSession(caller)
	opened.sendGets(10, 0)
	opened.closeSession()
	f.finishOperations(10)
	if pendingCount := caller.AddPending(0); pendingCount != 0 || opened.responseCount != 0 {
		t.Fatalf("%d operations are pending, and %d responses followed the close", pendingCount, opened.responseCount)
	}
}

// startGuard returns a function that authenticates a client. The principal "service" administers the prefix own/.
func startGuard(t *testing.T, limits ...*cutlinev1.RateLimit) (openCaller func(name string) *access.Caller) {
	grant := &cutlinev1.Grant{Principal: "service", Prefix: []byte("own/"), Level: access.Admin}
	request := &cutlinev1.UpdateAccessRequest{Grants: []*cutlinev1.Grant{grant}, Limits: limits}
	rules, failure := policy.UpdateAccess(new(directory.Access), directory.AdminPrincipalID, request, directory.SupportedFeatureLevel)
	if failure != nil {
		t.Fatal(failure)
	}
	current := &directory.Directory{ClusterID: "cluster", Access: rules}
	authority := certtest.NewAuthority(t)
	guard := access.NewGuard(authority.IssueStore(certificates.RoleNode, "n1"),
		func() *directory.Directory { return current }, func() time.Duration { return 1 },
		slog.New(slog.DiscardHandler))
	return func(name string) *access.Caller {
		caller, err := guard.OpenCaller(t.Context(), authority.IssueState(certificates.RoleClient, name))
		checkSuccess(t, err)
		return caller
	}
}
