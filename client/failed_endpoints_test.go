package client

import (
	"context"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestCallPassesNodesThatServeOtherCalls(t *testing.T) {
	t.Parallel()
	var endpoints []string
	for range 3 {
		endpoints = append(endpoints, startNode(t, &fakeNode{
			handleOperation: respondInSequence(unavailable),
			handleGetCut: func(context.Context, *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error) {
				return nil, newFailure(unavailable).Error
			},
		}).address)
	}
	healthy := startNode(t, &fakeNode{handleGetCut: func(context.Context, *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error) {
		return &cutlinev1.Cut{Number: 1}, nil
	}})
	newBusyClient := func() *Client {
		c := newTestClient(t, Config{Endpoints: append(endpoints, healthy.address)})
		for _, isolated := range c.endpoints[:len(endpoints)] {
			isolated.lastSuccessAt = time.Hour // Its last success is recent throughout the test.
		}
		return c
	}
	_, err := newBusyClient().Put(t.Context(), "key", nil)
	checkError(t, err, nil)
	_, err = newBusyClient().GetLatestCut(t.Context())
	checkError(t, err, nil)
}
