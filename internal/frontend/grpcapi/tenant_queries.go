package grpcapi

import (
	"context"
	"slices"
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// A node runs eight queries for samples and slow requests at once. Principals without read on all keys get half of them.
const (
	maxTenantQueryCount    = 4
	maxPrincipalQueryCount = 2
)

// tenantQuerySet holds the queries of such principals that are in progress. Its zero value is empty.
type tenantQuerySet struct {
	mutex        sync.Mutex
	principalIDs []uint32
}

func (s *tenantQuerySet) addQuery(principalID uint32) (isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	heldCount := len(selectElements(s.principalIDs, func(id uint32) bool { return id == principalID }))
	if isAdded = heldCount < maxPrincipalQueryCount && len(s.principalIDs) < maxTenantQueryCount; isAdded {
		s.principalIDs = append(s.principalIDs, principalID)
	}
	return isAdded
}

func (s *tenantQuerySet) removeQuery(principalID uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.principalIDs, principalID)
	s.principalIDs = slices.Delete(s.principalIDs, index, index+1)
}

// awaitQuery is awaitRead within the share of the caller. A query counts until it ends, even if its call is canceled.
func awaitQuery[Value any](ctx context.Context, s *Server, start backendCall[Value]) (Value, error) {
	rights := s.getCaller(ctx).GetRights()
	if rights.HasRange(access.Read, keyspace.Range{}) {
		return awaitRead(ctx, s, start)
	}
	return awaitRead(ctx, s, func(backend *storeBackend, done func(Value, error)) {
		if !s.tenantQueries.addQuery(rights.GetPrincipalID()) {
			refusal := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
				"a principal without read on all keys may run %d queries on a node at once, and all of them together %d",
				maxPrincipalQueryCount, maxTenantQueryCount)
			refusal.RetryAfterMs = 100
			done(*new(Value), refusal)
			return
		}
		start(backend, func(value Value, err error) {
			s.tenantQueries.removeQuery(rights.GetPrincipalID())
			done(value, err)
		})
	})
}
