package grpcapi

import (
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// The permission of a watch or an etcd stream cannot name its keys, so its handler checks them when it builds a response.
// This file checks them again after the wait of that response for the rate limit.

var errResponseWithheld = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
	"a response is withheld, because a grant of the caller was revoked; resume the watches with their last tokens")

// recordCheckedNamespace makes the stream of ctx, if there is one, require read on prefix for each later response.
func recordCheckedNamespace(ctx context.Context, prefix []byte) {
	if stream := findGuardedStream(ctx); stream != nil {
		stream.namespacePrefix.Store(&prefix)
	}
}

// checkResponse returns the rights with which the call and the keys of response have passed. response may be nil.
func (g *guardedStream) checkResponse(response any) (*access.Rights, error) {
	rights, err := g.call.checkRequest(g.request)
	if err != nil || g.call.caller.GetRevocationCount() == g.revocationCount {
		return rights, err
	}
	current := g.call.caller.GetRights()
	if prefix := g.namespacePrefix.Load(); prefix != nil {
		return rights, g.call.caller.RecordFailure(current.CheckRange(access.Read, keyspace.NewPrefixRange(*prefix)))
	}
	watchResponse, _ := response.(*cutlinev1.WatchResponse)
	for _, update := range watchResponse.GetUpdates() {
		for _, change := range update.Changes {
			if current.CheckKey(access.Read, change.Key) != nil {
				// A denial would also end the other watches of the stream. This watch gets it when it resumes.
				return rights, errResponseWithheld
			}
		}
	}
	return rights, nil
}
