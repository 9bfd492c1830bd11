package cutlinev1

import (
	"regexp"
	"strings"
)

const (
	// NamespaceHeader is a request header of the etcd API, with the name of a namespace.
	NamespaceHeader = "cutline-namespace"
	// NamespaceHostLabel is the second label of the host names that select a namespace: NAME.cutline-ns.HOST.
	NamespaceHostLabel = "cutline-ns"
)

// A name is one label of a host name (RFC 1123).
var namespacePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

// ValidateNamespaceName returns an error unless name can be the name of a namespace.
func ValidateNamespaceName(name string) *Error {
	if !namespacePattern.MatchString(name) {
		return newInvalid("namespace name %.100q must have 1 to 63 lowercase ASCII letters, digits or inner hyphens", name)
	}
	return nil
}

// GetName returns "loading", "open", "deleting" or "unnamed".
func (s NamespaceState) GetName() string {
	if s == NamespaceState_NAMESPACE_STATE_UNSPECIFIED {
		return "unnamed"
	}
	return strings.ToLower(strings.TrimPrefix(s.String(), "NAMESPACE_STATE_"))
}

// Validate checks everything about the request that does not depend on the cluster.
func (r *CreateNamespaceRequest) Validate() *Error {
	if r.GetQuotaBytes() < 0 {
		return newInvalid("quota_bytes is %d; it must be positive, or 0 for the default", r.QuotaBytes)
	}
	if len(r.GetAdoptedPrefix()) > 0 && (r.Region != "" || r.SourcePrefix != nil) {
		return newInvalid("adopted_prefix excludes region and source_prefix")
	}
	if IsNamespaceKey(r.GetSourcePrefix()) {
		return newInvalid("source_prefix %.200q holds the rows of namespaces; it must hold native keys", r.SourcePrefix)
	}
	return ValidateNamespaceName(r.GetName())
}
