package grpcapi

import (
	"cmp"
	"context"
	"encoding/hex"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/root/state"
)

// maxUsageTimeout limits the wait of a list for the cells.
const maxUsageTimeout = 3 * time.Second

// NamespaceBackend finds and changes the records of namespaces. Its methods do not block, and call done once.
type NamespaceBackend interface {
	GetDirectory() *directory.Directory
	GetRegion() string
	RefreshDirectory(done func(error))
	NewNamespace() (directory.Namespace, error)
	ChangeNamespace(change state.NamespaceChange, timeout time.Duration, done func(*directory.Directory, error))
}

// namespaceService implements the Namespaces service.
type namespaceService struct {
	cutlinev1.UnimplementedNamespacesServer
	server *Server
}

func (n *namespaceService) CreateNamespace(
	ctx context.Context, request *cutlinev1.CreateNamespaceRequest,
) (*cutlinev1.Namespace, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	backend, err := n.server.getBackend()
	if err != nil {
		return nil, err
	}
	change, err := buildCreation(backend.namespaces, request)
	if err != nil {
		return nil, err
	}
	if request.SourcePrefix != nil {
		if err := n.prepareConversion(ctx, backend, request, &change); err != nil {
			return nil, err
		}
	}
	current, err := n.commitChange(ctx, change)
	if err != nil {
		return nil, err
	}
	if created := current.FindNamespaceByID(change.Create.ID); created != nil {
		return apimodel.DescribeNamespace(current, created), nil
	}
	return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"namespace %q was created, and another request has deleted it", request.Name)
}

func buildCreation(backend NamespaceBackend, request *cutlinev1.CreateNamespaceRequest) (state.NamespaceChange, error) {
	created, err := backend.NewNamespace()
	if err != nil {
		return state.NamespaceChange{}, err
	}
	created.Name = request.Name
	created.QuotaBytes = cmp.Or(request.QuotaBytes, directory.DefaultNamespaceQuotaBytes)
	created.State = directory.NamespaceOpen
	if source := request.EtcdSource; source != nil {
		// The namespace continues from the revision of its cell, which must not run ahead of the time.
		if source.Revision > created.CreatedAt {
			return state.NamespaceChange{}, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
				"the revision %d of the source exceeds the cluster time %d", source.Revision, created.CreatedAt)
		}
		created.State = directory.NamespaceLoading
		created.SourceTime = created.CreatedAt
		created.SourceClusterID = source.ClusterId
		created.SourceRevision = source.Revision
	}
	if len(request.AdoptedPrefix) == 0 {
		return state.NamespaceChange{Create: &created, HomeRegion: cmp.Or(request.Region, backend.GetRegion())}, nil
	}
	created.CreatedAt = 0
	created.Region, created.ID, err = parseNamespacePrefix(request.AdoptedPrefix)
	return state.NamespaceChange{Create: &created}, err
}

func parseNamespacePrefix(prefix []byte) (region string, id uint64, _ error) {
	region, id, isValid := keyspace.ParseNamespacePrefix(prefix)
	if !isValid {
		return "", 0, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "%.200q is not the prefix of a namespace", prefix)
	}
	return region, id, nil
}

// prepareConversion makes the namespace of change a loading one.
func (n *namespaceService) prepareConversion(
	ctx context.Context, backend *storeBackend, request *cutlinev1.CreateNamespaceRequest, change *state.NamespaceChange,
) error {
	// The revisions of a cell can be ahead of the time of this node.
	survey, err := awaitRead(ctx, n.server, func(_ *storeBackend, done func(gateway.CellSurvey, error)) {
		backend.cells.SurveyCells(keyspace.NewPrefixRange(request.SourcePrefix), 0, getTimeout(ctx), done)
	})
	change.Create.State = directory.NamespaceLoading
	change.Create.SourcePrefix = hex.EncodeToString(request.SourcePrefix)
	change.Create.SourceTime = max(change.Create.CreatedAt, survey.Revision)
	change.HomeRegion = cmp.Or(request.Region, backend.namespaces.GetDirectory().ResolveRule(request.SourcePrefix).Region)
	return err
}

// commitChange commits change under the grants of the caller, and returns a directory that shows it.
func (n *namespaceService) commitChange(ctx context.Context, change state.NamespaceChange) (*directory.Directory, error) {
	change.AuthorID = n.server.getCaller(ctx).GetRights().GetPrincipalID()
	return awaitChange(ctx, n.server, func(backend *storeBackend, done func(*directory.Directory, error)) {
		backend.namespaces.ChangeNamespace(change, getTimeout(ctx), done)
	})
}

func (n *namespaceService) ListNamespaces(
	ctx context.Context, request *cutlinev1.ListNamespacesRequest,
) (*cutlinev1.ListNamespacesResponse, error) {
	backend, err := n.server.getBackend()
	if err != nil {
		return nil, err
	}
	if !request.SkipsRoot {
		if err := refreshDirectory(ctx, backend.namespaces); err != nil {
			return nil, cutlinev1.ConvertError(err)
		}
	}
	current := backend.namespaces.GetDirectory()
	rights := n.server.getCaller(ctx).GetRights()
	response := new(cutlinev1.ListNamespacesResponse)
	for index := range current.Namespaces {
		namespace := &current.Namespaces[index]
		isSelected := request.Name == "" || request.Name == namespace.Name
		if isSelected && rights.HasRange(access.Read, keyspace.NewPrefixRange(namespace.GetPrefix())) {
			response.Namespaces = append(response.Namespaces, apimodel.DescribeNamespace(current, namespace))
		}
	}
	if !request.IncludesUsage {
		return response, nil
	}
	// An unavailable cell costs only its own figures.
	ctx, cancel := context.WithTimeout(ctx, min(getTimeout(ctx)/2, maxUsageTimeout))
	defer cancel()
	var unnamed []*cutlinev1.Namespace
	var searcher sync.WaitGroup
	if request.Name == "" && rights.HasRange(access.Read, namespaceKeys) {
		searcher.Go(func() { unnamed = listUnnamedNamespaces(ctx, backend, current) })
	}
	addUsage(ctx, backend, current, response.Namespaces)
	searcher.Wait()
	response.Namespaces = append(response.Namespaces, unnamed...)
	return response, nil
}
