// Package reader answers snapshot reads and change feeds from the archives of a cluster, as that cluster did.
//
// A read takes three steps. snapshots.go resolves a cut, a time or a pin to a position for each range of keys.
// chains.go finds the chains that hold those positions, and fails unless they cover every key. scan.go and changes.go
// then read the tables of those chains, whose every byte has a checksum.
package reader

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/objectstore"
)

const (
	codeInvalid     = cutlinev1.ErrorCode_ERROR_CODE_INVALID
	codeExpired     = cutlinev1.ErrorCode_ERROR_CODE_EXPIRED
	codeUnavailable = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
)

// Reader reads the archives of one or more regions of a cluster. It is safe for concurrent use. ClassifyError gives
// the errors of its methods their codes.
type Reader struct {
	regions []*region
	// maxBatchBytes bounds the changes that a feed holds.
	maxBatchBytes int

	// mutex guards the caches below, and those of regions. It is held while they are filled.
	mutex sync.Mutex
	// lastCut is the last result of findCut.
	lastCut *cut.Cut
	// lastSettings is the result of findSettings for lastSettingsTime.
	lastSettings     *format.Settings
	lastSettingsTime int64
	// newestDirectory is the result of findNewestDirectory.
	newestDirectory       *directory.Directory
	newestDirectoryReadAt time.Time

	indexes indexCache
}

// Open reads the identities of stores, which must be archives of one cluster.
func Open(ctx context.Context, stores ...objectstore.Store) (*Reader, error) {
	if len(stores) == 0 {
		return nil, cutlinev1.Errorf(codeInvalid, "the list of archives is empty")
	}
	r := &Reader{maxBatchBytes: defaultMaxBatchBytes}
	for _, store := range stores {
		identity, err := format.ReadIdentity(ctx, store)
		if errors.Is(err, objectstore.ErrNotFound) {
			return nil, cutlinev1.Errorf(codeInvalid, "%s is no archive: it lacks %s", store.GetURL(), format.IdentityName)
		} else if err != nil {
			return nil, err
		}
		r.regions = append(r.regions, &region{store: store, identity: identity})
		if first := r.regions[0]; identity.ClusterID != first.identity.ClusterID {
			return nil, cutlinev1.Errorf(codeInvalid, "%s is an archive of cluster %s, but %s is one of cluster %s",
				store.GetURL(), identity.ClusterID, first.store.GetURL(), first.identity.ClusterID)
		}
	}
	return r, nil
}

// GetClusterID returns the ID of the archived cluster.
func (r *Reader) GetClusterID() string { return r.regions[0].identity.ClusterID }

// ClassifyError returns the API error for err, which is not nil. A missing object is damage, and so never has the code
// NOT_FOUND, which would state that a key is absent.
func (*Reader) ClassifyError(err error) *cutlinev1.Error {
	if failure, hasCode := errors.AsType[*cutlinev1.Error](err); hasCode {
		return failure
	}
	code := cutlinev1.ErrorCode_ERROR_CODE_INTERNAL
	switch {
	case errors.Is(err, objectstore.ErrInvalid), errors.Is(err, objectstore.ErrNoBucket), errors.Is(err, objectstore.ErrAccessDenied):
		code = codeInvalid
	case errors.Is(err, objectstore.ErrUnavailable), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		code = codeUnavailable
	default:
		err = fmt.Errorf("the archive is damaged or unreadable: %w", err)
	}
	return cutlinev1.Errorf(code, "%v", err)
}
