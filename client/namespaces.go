package client

import (
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Namespace describes one key space of the etcd API.
type Namespace = cutlinev1.Namespace

// NamespaceSettings describes a new namespace. A zero field selects its default.
type NamespaceSettings struct {
	// Region is the home region. The default is the region of the node that answers.
	Region string
	// QuotaBytes is 2 GiB by default.
	QuotaBytes int64
	// AdoptedPrefix gives a name to the existing rows with this Namespace.Prefix, which have none. It excludes Region.
	AdoptedPrefix string
	// SourcePrefix, unless it is nil, creates a loading namespace, which bulk.ConvertPrefix fills and opens.
	SourcePrefix *string
	// EtcdSource, unless it is nil, does the same for bulk.ImportEtcd.
	EtcdSource *cutlinev1.EtcdSource
}

// CreateNamespace creates a namespace, or returns ErrConditionFailed if name is in use. After ErrOutcomeUnknown,
// GetNamespace shows whether it exists.
func (c *Client) CreateNamespace(ctx context.Context, name string, settings NamespaceSettings) (*Namespace, error) {
	request := &cutlinev1.CreateNamespaceRequest{
		Name: name, Region: settings.Region, QuotaBytes: settings.QuotaBytes, AdoptedPrefix: []byte(settings.AdoptedPrefix),
		EtcdSource: settings.EtcdSource,
	}
	if settings.SourcePrefix != nil {
		request.SourcePrefix = append([]byte{}, *settings.SourcePrefix...)
	}
	if failure := request.Validate(); failure != nil {
		return nil, ConvertError(failure)
	}
	return callChange[Namespace](ctx, c, cutlinev1.Namespaces_CreateNamespace_FullMethodName, request)
}

// LoadNamespace sends one part of a conversion, for package bulk.
func (c *Client) LoadNamespace(ctx context.Context, request *cutlinev1.LoadNamespaceRequest) error {
	_, err := callChange[cutlinev1.LoadNamespaceResponse](ctx, c, cutlinev1.Namespaces_LoadNamespace_FullMethodName, request)
	return err
}

// RefillNamespace is LoadNamespace for the rows of a backup. It changes no namespace that has rows of its own.
func (c *Client) RefillNamespace(ctx context.Context, request *cutlinev1.LoadNamespaceRequest) (*cutlinev1.LoadNamespaceResponse, error) {
	request.IsRefill = true
	return callChange[cutlinev1.LoadNamespaceResponse](ctx, c, cutlinev1.Namespaces_LoadNamespace_FullMethodName, request)
}

// DeleteNamespace closes the namespace with name, destroys its keys, and removes it and its grants. It returns
// ErrNotFound if there is none. After ErrOutcomeUnknown the namespace may be closed, and repeating the call completes it.
func (c *Client) DeleteNamespace(ctx context.Context, name string) error {
	namespace, err := c.GetNamespace(ctx, name)
	if err != nil {
		return err
	}
	const method = cutlinev1.Namespaces_DeleteNamespace_FullMethodName
	request := &cutlinev1.DeleteNamespaceRequest{Prefix: namespace.Prefix}
	for hasEffect := false; ; hasEffect = true {
		response, err := callIdempotentChange[cutlinev1.DeleteNamespaceResponse](ctx, c, method, request)
		if err != nil && hasEffect {
			return ConvertError(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
				"namespace %q is closed, but its deletion is incomplete: %v", name, err))
		}
		if err != nil || response.IsComplete {
			return err
		}
	}
}

// ListNamespaces returns the namespaces that the caller may read, by name, with the usage of those whose cells answer.
// Rows whose namespace has no record follow, without a name; see NamespaceSettings.AdoptedPrefix.
func (c *Client) ListNamespaces(ctx context.Context) ([]*Namespace, error) {
	return c.listNamespaces(ctx, &cutlinev1.ListNamespacesRequest{IncludesUsage: true})
}

// GetNamespace returns the namespace with name, or ErrNotFound unless that exists and the caller may read it.
// The result has no usage.
func (c *Client) GetNamespace(ctx context.Context, name string) (*Namespace, error) {
	if failure := cutlinev1.ValidateNamespaceName(name); failure != nil {
		return nil, ConvertError(failure)
	}
	listed, err := c.listNamespaces(ctx, &cutlinev1.ListNamespacesRequest{Name: name})
	if err != nil {
		return nil, err
	}
	if len(listed) == 0 {
		return nil, ConvertError(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "namespace %q does not exist", name))
	}
	return listed[0], nil
}

func (c *Client) listNamespaces(ctx context.Context, request *cutlinev1.ListNamespacesRequest) ([]*Namespace, error) {
	const method = cutlinev1.Namespaces_ListNamespaces_FullMethodName
	response, err := callUnary[cutlinev1.ListNamespacesResponse](ctx, c, method, request)
	return response.GetNamespaces(), err
}

// SetDefaultNamespace selects the namespace of the etcd calls of principal that name none. An empty name selects the
// namespace "default" again; see UpdateAccess.
func (c *Client) SetDefaultNamespace(ctx context.Context, principal, name string) (pendingNodes []string, err error) {
	selections := []*cutlinev1.DefaultNamespace{{Principal: principal, Namespace: name}}
	return c.UpdateAccess(ctx, &cutlinev1.UpdateAccessRequest{DefaultNamespaces: selections})
}
