package grpcapi

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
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
	server := NewServer(nil, 1)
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
	server := NewServer(nil, 1)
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
