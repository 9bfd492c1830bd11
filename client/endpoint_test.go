package client

import (
	"fmt"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestWriteMovesToStandby(t *testing.T) {
	for name, handleOperation := range map[string]func(node *fakeNode) *cutlinev1.Result{
		"silent":   func(node *fakeNode) *cutlinev1.Result { node.isSilent.Store(true); return nil },
		"crashed":  func(node *fakeNode) *cutlinev1.Result { go node.stopServer(); return nil },
		"refusing": func(*fakeNode) *cutlinev1.Result { return newFailure(unavailable) },
	} {
		for _, usesGRPCStream := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/gRPC=%t", name, usesGRPCStream), func(t *testing.T) {
				t.Parallel()
				first, second := &fakeNode{}, startNode(t, &fakeNode{})
				first.handleOperation = func(*cutlinev1.Operation) *cutlinev1.Result { return handleOperation(first) }
				c := connectConfiguredClient(t, Config{UseGRPCStream: usesGRPCStream}, startNode(t, first), second)
				_, err := c.Put(t.Context(), "key", nil)
				checkError(t, err, nil)
				checkSameRequest(t, append(first.getAttempts(), second.getAttempts()...))

				_, err = c.Put(t.Context(), "key", nil)
				checkError(t, err, nil)
				if firstCount, secondCount := len(first.getAttempts()), len(second.getAttempts()); firstCount != 1 || secondCount != 2 {
					t.Fatalf("the nodes received %d and %d attempts; expected 1 and 2", firstCount, secondCount)
				}
			})
		}
	}
}

func TestLostConnectionMakesRefusalUncertain(t *testing.T) {
	first := &fakeNode{}
	first.handleOperation = func(*cutlinev1.Operation) *cutlinev1.Result { go first.stopServer(); return nil }
	second := startNode(t, &fakeNode{handleOperation: respondInSequence(noSpace)})
	_, err := connectClient(t, startNode(t, first), second).Put(t.Context(), "key", nil)
	checkError(t, err, ErrOutcomeUnknown)
}

func TestUnusableEndpointsAreSkipped(t *testing.T) {
	t.Parallel()
	stopped, starting, healthy := startNode(t, &fakeNode{}), startNode(t, &fakeNode{}), startNode(t, &fakeNode{})
	stopped.stopServer()
	starting.hasNoTime.Store(true)
	endpoints := []string{stopped.address, listenOnLoopback(t).Addr().String(), listenOnLoopback(t).Addr().String(), starting.address}
	for range 3 {
		endpoints = append(endpoints, startNode(t, &fakeNode{handleOperation: respondInSequence(unavailable)}).address)
	}
	c := newTestClient(t, Config{Endpoints: append(endpoints, healthy.address)})
	_, err := c.Put(t.Context(), "key", nil)
	checkError(t, err, nil)
	if len(starting.getAttempts()) != 0 {
		t.Fatal("a node without cluster time received an operation")
	}
}

func TestWriteIsRefusedUntilNodeIsReady(t *testing.T) {
	t.Parallel()
	node := startNode(t, &fakeNode{})
	node.hasNoTime.Store(true)
	c := newTestClient(t, Config{Endpoints: []string{node.address}})
	_, err := c.Put(limitTime(t, 200*time.Millisecond), "refused", nil)
	checkError(t, err, ErrRefused)
	if !strings.Contains(err.Error(), node.address) {
		t.Errorf("error %q does not name the endpoint", err)
	}
	node.hasNoTime.Store(false)
	_, err = c.Put(t.Context(), "accepted", nil)
	checkError(t, err, nil)
	if attempts := node.getAttempts(); len(attempts) != 1 {
		t.Fatalf("the node received %v", attempts)
	}
}

func TestClientLeavesDrainingNodeAndReturns(t *testing.T) {
	t.Parallel()
	first, second := startNode(t, &fakeNode{}), startNode(t, &fakeNode{})
	c := connectClient(t, first, second)
	first.isDraining.Store(true)
	for range 5 {
		_, err := c.Put(t.Context(), "key", nil)
		checkError(t, err, nil)
	}
	if count := len(first.getAttempts()); count > 1 || count+len(second.getAttempts()) != 5 {
		t.Fatalf("the nodes received %d and %d attempts", count, len(second.getAttempts()))
	}
	first.isDraining.Store(false)
	waitUntil(t, func() bool {
		_, err := c.Put(t.Context(), "key", nil)
		checkError(t, err, nil)
		return len(first.getAttempts()) > 1
	})
}
