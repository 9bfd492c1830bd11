package client

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// interruptedHistory fails each stream after one change. The value of a change describes the request that has returned it.
type interruptedHistory struct {
	cutlinev1.UnimplementedFeedServer
}

func (interruptedHistory) History(request *cutlinev1.HistoryRequest, stream grpc.ServerStreamingServer[cutlinev1.HistoryResponse]) error {
	change := &cutlinev1.Change{Revision: request.AfterRevision + 1, Deleted: request.AfterRevision == 1}
	if request.KeyExisted != nil {
		change.Value = fmt.Append(nil, *request.KeyExisted)
	}
	response := &cutlinev1.HistoryResponse{Changes: []*cutlinev1.Change{change}, Complete: change.Revision == 3}
	if err := stream.Send(response); err != nil || response.Complete {
		return err
	}
	return newUnavailable("scripted")
}

func TestResumedHistoryStatesWhetherKeyExisted(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, Config{Endpoints: []string{startNode(t, &fakeNode{feed: interruptedHistory{}}).address}})
	var states []string
	for change, err := range c.History(t.Context(), "key") {
		checkError(t, err, nil)
		states = append(states, string(change.Value))
	}
	if expected := []string{"", "true", "false"}; !slices.Equal(states, expected) {
		t.Errorf("the requests have key_existed %q; expected %q", states, expected)
	}
}
