package grpcapi

import (
	"context"
	"math"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/directory"
)

// namespaceRows sends requests to the cell of one namespace, without the grants of the caller.
type namespaceRows struct {
	backend *storeBackend
	target  namespace.Target
	// afterRevision is below the revision of each write.
	afterRevision int64
	// refillID is the Request.Revision of a load, which is 0 for a conversion.
	refillID int64
}

func newNamespaceRows(backend *storeBackend, record *directory.Namespace) *namespaceRows {
	return &namespaceRows{backend: backend, target: namespace.NewTarget(record), afterRevision: record.SourceTime}
}

// executeUnguarded executes operation without the grants of the caller, within the timeout of ctx.
func executeUnguarded(ctx context.Context, backend *storeBackend, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	if err := ctx.Err(); err != nil {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)
	}
	operation.TimeoutMs = uint32(getTimeout(ctx).Milliseconds())
	results := make(chan *cutlinev1.Result, 1)
	backend.keys.Execute([]*cutlinev1.Operation{operation}, func(result *cutlinev1.Result) { results <- result.Clone() })
	result := <-results
	if result.Error != nil {
		return nil, result.Error
	}
	return result, nil
}

// sendRequest also returns the revision of the cell.
func (r *namespaceRows) sendRequest(ctx context.Context, request *namespace.Request) (*namespace.Response, int64, error) {
	operation := request.BuildOperation(&r.target)
	if operation.Type.IsWrite() {
		operation.AfterRevision = r.afterRevision
	}
	result, err := executeUnguarded(ctx, r.backend, operation)
	if err != nil {
		return nil, 0, err
	}
	response, err := namespace.DecodeResponse(result)
	return response, result.Revision, err
}

// addUsage sets the usage of message if the rows are those of an open namespace, and its state if they await a load.
func (r *namespaceRows) addUsage(ctx context.Context, message *cutlinev1.Namespace) error {
	describe := &namespace.Request{Kind: namespace.KindDescribe}
	response, _, err := r.sendRequest(ctx, describe)
	if err == nil && response.Status == namespace.StatusDiscontinued && !response.HasSuspendedLeases() {
		response, _, err = r.sendRequest(ctx, &namespace.Request{Kind: namespace.KindPurge})
		if err == nil && response.Status == namespace.StatusOK {
			response, _, err = r.sendRequest(ctx, describe)
		}
	}
	switch {
	case err != nil:
	case response.Status == namespace.StatusOK, response.HasSuspendedLeases():
		message.Usage = &cutlinev1.NamespaceUsage{SizeBytes: response.LiveBytes, Revision: response.Revision}
	case message.State != cutlinev1.NamespaceState_NAMESPACE_STATE_OPEN:
	case response.Status == namespace.StatusEmptied, response.Status == namespace.StatusLoading:
		message.State = cutlinev1.NamespaceState_NAMESPACE_STATE_LOADING
	}
	return err
}

// isDestroyed reports whether the rows are those that a deletion leaves.
func (r *namespaceRows) isDestroyed(ctx context.Context) (bool, error) {
	response, _, err := r.sendRequest(ctx, &namespace.Request{Kind: namespace.KindDescribe})
	return err == nil && response.Status == namespace.StatusDestroyed, err
}

// destroyRows destroys some rows, and reports whether those were the last.
func (r *namespaceRows) destroyRows(ctx context.Context) (isEmpty bool, _ error) {
	response, _, err := r.sendRequest(ctx, &namespace.Request{Kind: namespace.KindDestroy})
	if err != nil {
		return false, err
	}
	return !response.HasMore, r.convertStatus(response.Status)
}

// startRefill removes some rows of an earlier refill, and returns the ID of a new one if those were the last.
func (r *namespaceRows) startRefill(ctx context.Context) (*cutlinev1.LoadNamespaceResponse, error) {
	response, _, err := r.sendRequest(ctx, &namespace.Request{Kind: namespace.KindLoad, Revision: namespace.StartRefill})
	if err != nil {
		return nil, err
	}
	started := &cutlinev1.LoadNamespaceResponse{IsRefilled: response.Status == namespace.StatusOK}
	if started.IsRefilled && !response.HasMore {
		started.RefillId = response.Revision
	}
	return started, r.convertStatus(response.Status)
}

// loadRows stores the rows and the leases of message, unless the namespace is open.
func (r *namespaceRows) loadRows(ctx context.Context, message *cutlinev1.LoadNamespaceRequest) (isStored bool, _ error) {
	request := &namespace.Request{Kind: namespace.KindLoad, Revision: r.refillID}
	for _, row := range message.Rows {
		if len(row.Key) > namespace.MaxKeyBytes {
			return false, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "key %.100q has %d bytes; the limit of a namespace is %d",
				row.Key, len(row.Key), namespace.MaxKeyBytes)
		}
		request.Rows = append(request.Rows, &mvccpb.KeyValue{
			Key: row.Key, Value: row.Value, ModRevision: row.Revision, CreateRevision: row.CreateRevision,
			Version: int64(min(row.Version, math.MaxInt64)), Lease: row.Lease,
		})
	}
	for _, lease := range message.Leases {
		// etcd has whole seconds, and a renewal must not shorten the lease.
		seconds := math.Ceil(float64(lease.TtlMs) / float64(time.Second.Milliseconds()))
		loaded := namespace.Lease{ID: lease.Id, TTL: max(int64(seconds), 1), Deadline: lease.ExpiresAt}
		if hasEnded := lease.TtlMs == 0 && lease.RemainingMs == 0; loaded.Deadline == 0 && !hasEnded {
			remaining := int64(min(lease.RemainingMs, lease.TtlMs)) * time.Millisecond.Microseconds()
			loaded.Deadline = r.backend.keys.GetClusterTime() + remaining
		}
		request.Leases = append(request.Leases, loaded)
	}
	response, _, err := r.sendRequest(ctx, request)
	if err != nil {
		return false, err
	}
	return response.Status == namespace.StatusOK, r.convertStatus(response.Status)
}

// finishLoad returns a revision of the cell at which the load has ended.
func (r *namespaceRows) finishLoad(ctx context.Context) (loadedAt int64, _ error) {
	response, revision, err := r.sendRequest(ctx, &namespace.Request{Kind: namespace.KindFinishLoad, Revision: r.refillID})
	if err != nil {
		return 0, err
	}
	return revision, r.convertStatus(response.Status)
}

func (r *namespaceRows) convertStatus(status namespace.Status) error {
	switch status {
	case namespace.StatusOK, namespace.StatusOpen:
		// Another attempt has completed the load, with the same rows.
		return nil
	case namespace.StatusNoSpace:
		// NO_SPACE would ask for a repetition, but the quota of a namespace never changes.
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
			"the keys exceed the quota of %d bytes", r.target.QuotaBytes)
	case namespace.StatusDestroyed:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "the namespace was deleted")
	case namespace.StatusSuperseded:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "another restore has started to load the namespace")
	case namespace.StatusTruncated:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "a recovery of the cell may have lost loaded keys")
	default:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
			"the cell has refused the rows or the leases, with status %d", status)
	}
}
