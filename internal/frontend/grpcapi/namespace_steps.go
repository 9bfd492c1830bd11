package grpcapi

import (
	"context"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
	"github.com/muralto/cutline/internal/root/state"
)

// The conversion and the deletion of a namespace take many calls, which a client repeats after any failure. The root
// records the state before the first change of the rows, and the next state after the last.

// findNamespace returns the namespace with prefix, or nil if the root has none.
func findNamespace(ctx context.Context, backend *storeBackend, prefix []byte) (*directory.Namespace, error) {
	_, id, err := parseNamespacePrefix(prefix)
	if err != nil {
		return nil, err
	}
	if backend.namespaces.GetDirectory().FindNamespaceByID(id) == nil {
		if err := refreshDirectory(ctx, backend.namespaces); err != nil {
			return nil, cutlinev1.ConvertError(err)
		}
	}
	return backend.namespaces.GetDirectory().FindNamespaceByID(id), nil
}

func (n *namespaceService) LoadNamespace(
	ctx context.Context, request *cutlinev1.LoadNamespaceRequest,
) (*cutlinev1.LoadNamespaceResponse, error) {
	backend, err := n.server.getBackend()
	if err != nil {
		return nil, err
	}
	loading, err := findNamespace(ctx, backend, request.Prefix)
	switch {
	case err != nil:
		return nil, err
	case loading == nil:
		// A recovery of the root can have lost the record, which a returning node restores.
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "no namespace has the prefix %q", request.Prefix)
	case loading.State == directory.NamespaceDeleting:
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "namespace %q is being deleted", loading.Name)
	case request.IsRefill:
		return refillNamespace(ctx, backend, loading, request)
	case loading.State == directory.NamespaceOpen && loading.LoadedAt == 0:
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "namespace %q is not loading", loading.Name)
	case loading.State == directory.NamespaceOpen:
		return new(cutlinev1.LoadNamespaceResponse), nil
	}
	rows := newNamespaceRows(backend, loading)
	if _, err := rows.loadRows(ctx, request); err != nil || !request.IsLast {
		return new(cutlinev1.LoadNamespaceResponse), err
	}
	if err := n.copySourceRule(ctx, backend, loading); err != nil {
		return nil, err
	}
	loadedAt, err := rows.finishLoad(ctx)
	if err == nil {
		_, err = n.commitChange(ctx, state.NamespaceChange{Open: loading.ID, LoadedAt: loadedAt})
	}
	return new(cutlinev1.LoadNamespaceResponse), err
}

// copySourceRule precedes the opening of a converted namespace, so that its keys keep their mirrors and their retention.
func (n *namespaceService) copySourceRule(ctx context.Context, backend *storeBackend, loading *directory.Namespace) error {
	if loading.SourceRevision != 0 {
		return nil // An import has no source prefix.
	}
	rule := policy.PlanConversionRule(backend.namespaces.GetDirectory(), loading)
	if rule == nil {
		return nil
	}
	_, err := (&placementService{server: n.server}).SetRule(ctx, rule)
	return err
}

// refillNamespace loads a namespace whose record is open. Its cell accepts that only while it has no other rows of it.
func refillNamespace(
	ctx context.Context, backend *storeBackend, record *directory.Namespace, request *cutlinev1.LoadNamespaceRequest,
) (*cutlinev1.LoadNamespaceResponse, error) {
	response := new(cutlinev1.LoadNamespaceResponse)
	if request.RefillId < 0 || request.RefillId == 0 && (request.IsLast || len(request.Rows)+len(request.Leases) > 0) {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
			"refill_id is %d; rows, leases and is_last need that of the first response", request.RefillId)
	}
	if record.State != directory.NamespaceOpen {
		return response, nil
	}
	rows := newNamespaceRows(backend, record)
	// The backup replaces the rows of a conversion too.
	rows.target.IsConverted = false
	rows.target.SuspendsLeases = true
	described, _, err := rows.sendRequest(ctx, &namespace.Request{Kind: namespace.KindDescribe})
	if err != nil || described.Status == namespace.StatusOK || described.HasSuspendedLeases() {
		return response, err
	}
	if rows.refillID = request.RefillId; rows.refillID == 0 {
		return rows.startRefill(ctx)
	}
	if response.IsRefilled, err = rows.loadRows(ctx, request); err == nil && response.IsRefilled && request.IsLast {
		_, err = rows.finishLoad(ctx)
	}
	return response, err
}

func (n *namespaceService) DeleteNamespace(
	ctx context.Context, request *cutlinev1.DeleteNamespaceRequest,
) (*cutlinev1.DeleteNamespaceResponse, error) {
	_, id, err := parseNamespacePrefix(request.Prefix)
	if err != nil {
		return nil, err
	}
	backend, err := n.server.getBackend()
	if err != nil {
		return nil, err
	}
	lastStepAt := time.Now().Add(getTimeout(ctx) / 3)
	// An earlier call may have ended before all nodes had closed the namespace, so each call waits for that.
	current, err := n.commitChange(ctx, state.NamespaceChange{StartDeletion: id})
	isRemoved := cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND
	if err != nil && !isRemoved {
		return nil, err
	}
	if isRemoved || current.FindNamespaceByID(id) == nil {
		return &cutlinev1.DeleteNamespaceResponse{IsComplete: true}, nil
	}
	rows := newNamespaceRows(backend, current.FindNamespaceByID(id))
	isEmpty, err := rows.destroyRows(ctx)
	for err == nil && !isEmpty && time.Now().Before(lastStepAt) {
		isEmpty, err = rows.destroyRows(ctx)
	}
	if err == nil && isEmpty {
		_, err = n.commitChange(ctx, state.NamespaceChange{Remove: id})
	}
	if err != nil {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"the namespace is closed, but its deletion is incomplete: %v", err)
	}
	return &cutlinev1.DeleteNamespaceResponse{IsComplete: isEmpty}, nil
}
