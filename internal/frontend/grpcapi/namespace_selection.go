package grpcapi

import (
	"cmp"
	"context"
	"regexp"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// selectNamespace returns the open namespace of the etcd call of ctx, which must not be modified. That is the one that
// the host name or cutlinev1.NamespaceHeader names, else the default of the principal, else the default of the
// cluster. It checks a grant only before it describes another state. Its errors are final gRPC statuses, and only UNAVAILABLE makes etcd's client retry.
func (s *Server) selectNamespace(ctx context.Context) (*directory.Namespace, error) {
	backend, err := s.getBackend()
	if err != nil {
		return nil, err
	}
	name, err := findRequestedNamespace(ctx)
	if err != nil {
		return nil, err
	}
	name = cmp.Or(name, getDefaultName(s.getCaller(ctx).GetRights()))
	selected := backend.namespaces.GetDirectory().FindNamespace(name)
	if selected != nil && selected.State == directory.NamespaceOpen {
		return selected, nil
	}
	refreshErr := refreshDirectory(ctx, backend.namespaces)
	switch selected = backend.namespaces.GetDirectory().FindNamespace(name); {
	case selected != nil && selected.State == directory.NamespaceOpen:
		return selected, nil
	case refreshErr != nil:
		return nil, status.Errorf(codes.Unavailable, "cutline: this node has no open namespace %q, and cannot ask the root: %v",
			name, refreshErr)
	}
	caller := s.getCaller(ctx)
	if denial := checkVisibility(caller.GetRights(), name, selected); denial != nil {
		return nil, caller.RecordFailure(denial)
	}
	return nil, newNamespaceRefusal(name, selected, caller.GetRights())
}

func getDefaultName(rights *access.Rights) string {
	return cmp.Or(rights.GetDefaultNamespace(), directory.DefaultNamespaceName)
}

// checkVisibility returns an error unless rights may learn the state of name, whose namespace is nil or not open. An
// absent one is denied as a hidden one is, unless it is the default of the caller.
func checkVisibility(rights *access.Rights, name string, namespace *directory.Namespace) *cutlinev1.Error {
	switch {
	case namespace != nil:
		return rights.CheckRange(access.Read, keyspace.NewPrefixRange(namespace.GetPrefix()))
	case name == getDefaultName(rights):
		return nil
	}
	return rights.CheckRange(access.Read, namespaceKeys)
}

// refreshDirectory does not use awaitRead, which would exempt the call of ctx from its charge to the rate limit.
func refreshDirectory(ctx context.Context, backend NamespaceBackend) error {
	results := make(chan error, 1)
	backend.RefreshDirectory(func(err error) { results <- err })
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// newNamespaceRefusal returns the error for name, whose namespace is nil or not open.
func newNamespaceRefusal(name string, namespace *directory.Namespace, rights *access.Rights) error {
	switch {
	case namespace != nil && namespace.SourceRevision != 0:
		return status.Errorf(codes.FailedPrecondition, "cutline: the import into namespace %q has not ended; "+
			"if it was interrupted, repeat: cutline namespace create %s --from-etcd ENDPOINTS", name, name)
	case namespace != nil && namespace.State == directory.NamespaceLoading:
		source := "PREFIX"
		if rights.HasRange(access.Read, keyspace.NewPrefixRange(namespace.GetSourcePrefix())) {
			source = strconv.Quote(string(namespace.GetSourcePrefix()))
		}
		return status.Errorf(codes.FailedPrecondition, "cutline: the conversion into namespace %q has not ended; "+
			"if it was interrupted, repeat: cutline namespace create %s --from-prefix %s", name, name, source)
	case namespace == nil && name == directory.DefaultNamespaceName:
		return status.Error(codes.FailedPrecondition, "cutline: the cluster has no default namespace. Once all nodes "+
			"are upgraded, convert the existing etcd keys with: cutline namespace create default --from-prefix PREFIX "+
			"(/registry/ for Kubernetes, '' for all keys). For an empty store, omit --from-prefix")
	default:
		return status.Errorf(codes.NotFound, "etcdserver: requested namespace %q not found", name)
	}
}

// findRequestedNamespace returns the name in the host name or the header of the call of ctx, or "".
func findRequestedNamespace(ctx context.Context) (name string, err error) {
	// gRPC rejects a call with several authorities.
	for _, authority := range metadata.ValueFromIncomingContext(ctx, ":authority") {
		if name, err = parseNamespaceHost(authority); err != nil {
			return "", err
		}
	}
	for _, header := range metadata.ValueFromIncomingContext(ctx, cutlinev1.NamespaceHeader) {
		if invalid := cutlinev1.ValidateNamespaceName(header); invalid != nil {
			return "", status.Errorf(codes.InvalidArgument, "cutline: header %s: %s", cutlinev1.NamespaceHeader, invalid.Message)
		}
		if name != "" && name != header {
			return "", status.Errorf(codes.InvalidArgument, "cutline: the call selects both namespace %q and %q", name, header)
		}
		name = header
	}
	return name, nil
}

var (
	namespaceLabelPattern = regexp.MustCompile(`(^|[^\w-])` + cutlinev1.NamespaceHostLabel + `($|[^\w-])`)
	namespaceHostPattern  = regexp.MustCompile(`^([\w-]{1,63})\.` + cutlinev1.NamespaceHostLabel + `(\.[\w.-]*)?(:\d*)?$`)
)

// parseNamespaceHost returns NAME if authority is NAME.cutline-ns.HOST, with an optional port, and "" if it lacks the
// label cutline-ns. That label in any other form is an error, so that a mistake never selects a default.
func parseNamespaceHost(authority string) (name string, err error) {
	host := strings.ToLower(authority)
	if !strings.Contains(host, cutlinev1.NamespaceHostLabel) {
		return "", nil
	}
	if match := namespaceHostPattern.FindStringSubmatch(trimScheme(host)); match != nil {
		return match[1], nil
	}
	if !namespaceLabelPattern.MatchString(host) {
		return "", nil
	}
	return "", status.Errorf(codes.InvalidArgument, "cutline: host %.256q must have the form NAMESPACE.%s.HOST",
		authority, cutlinev1.NamespaceHostLabel)
}

// trimScheme removes the scheme that clientv3 3.4 leaves in the authority of its Maintenance calls.
func trimScheme(authority string) string {
	return strings.TrimPrefix(strings.TrimPrefix(authority, "http://"), "https://")
}
