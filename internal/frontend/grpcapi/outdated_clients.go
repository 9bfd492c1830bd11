package grpcapi

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// The Go clients of v0.1 and v0.2 send no version. Their commands were built with outdatedUserAgent. Only a client that
// forces a codec has a subtype in its content type.
const (
	goUserAgentPrefix   = "grpc-go/"
	outdatedUserAgent   = goUserAgentPrefix + "1.86.0"
	outdatedContentType = "application/grpc+proto"
)

// No backup before v0.5 names its release, but each reads the settings on the connection of its ListBoundaries.
const (
	// The backup of v0.1 calls ListRules. Later ones call GetSettings and ListAccess.
	calledListRules = 1 << iota
	calledGetSettings
	calledListAccess
	// calledCurrentMethod stands for a call that v0.3 does not make.
	calledCurrentMethod
	// calledListNamespaces is one of those. The backup of v0.4 makes it, and also sets calledGetSettings.
	calledListNamespaces
)

// hasClientRelease reports whether the call of ctx names the release of its client, whose backup then omits nothing.
func hasClientRelease(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, cutlinev1.ClientReleaseHeader)) > 0
}

func recordBackupCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
	if hasClientRelease(ctx) {
		return next(ctx, request)
	}
	var call uint32
	switch request := request.(type) {
	case *cutlinev1.ListRulesRequest:
		call = calledListRules
	case *cutlinev1.ListAccessRequest:
		call = calledListAccess
	case *cutlinev1.GetSettingsRequest:
		call = calledGetSettings
		if request.KnowsAllSettings || getRestoreAttempt(ctx) != "" {
			call = calledCurrentMethod
		}
	case *cutlinev1.ListNamespacesRequest:
		call = calledCurrentMethod | calledListNamespaces
	case *cutlinev1.GetRestoreRequest:
		call = calledCurrentMethod
	default:
		return next(ctx, request)
	}
	if connection, exists := ctx.Value(connectionAccountKey{}).(*connectionAccounts); exists {
		connection.backupCalls.Or(call)
	}
	return next(ctx, request)
}

// hasOutdatedCalls reports whether the connection of ctx has made all of calls. Unless calls has calledCurrentMethod, it
// must have made none of a later release than v0.3.
func hasOutdatedCalls(ctx context.Context, calls uint32) bool {
	connection, exists := ctx.Value(connectionAccountKey{}).(*connectionAccounts)
	return exists && connection.backupCalls.Load()&(calls|calledCurrentMethod) == calls
}

// refuseEmptiedNamespace returns an error if keys has a readable namespace that a recovery has emptied. The backup of
// v0.4 would name it even in a snapshot from before its refill, and a restore would then open it without its keys.
func refuseEmptiedNamespace(current *directory.Directory, rights *access.Rights, keys keyspace.Range) error {
	for index := range current.Namespaces {
		described := apimodel.DescribeNamespace(current, &current.Namespaces[index])
		if rows := keyspace.NewPrefixRange(described.Prefix); described.WasEmptied && rows.Overlaps(keys) && rights.HasRange(access.Read, rows) {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
				"this client has release 0.4, and its backup could hold namespace %q, which a recovery has emptied, as an empty store; "+
					"upgrade the cutline command or the Go client (another gRPC client avoids this check with knows_all_settings in GetSettings)",
				described.Name)
		}
	}
	return nil
}

// refuseLossyBackup returns an error if the call of ctx is from the backup of v0.3, and that would omit a setting of keys,
// or from the backup of v0.4, and refuseEmptiedNamespace fails.
func (s *Server) refuseLossyBackup(ctx context.Context, keys keyspace.Range) error {
	const settingsCalls = calledGetSettings | calledListAccess
	backend, err := s.getBackend()
	isRelease04 := hasOutdatedCalls(ctx, settingsCalls|calledCurrentMethod|calledListNamespaces)
	if err != nil || !isRelease04 && !hasOutdatedCalls(ctx, settingsCalls) {
		return err
	}
	current := backend.access.GetDirectory()
	rights := s.getCaller(ctx).GetRights()
	if isRelease04 {
		return refuseEmptiedNamespace(current, rights, keys)
	}
	// The refusal must not disclose the settings of other keys.
	isLossy := rights.HasRange(access.Read, keys) && slices.ContainsFunc(current.Rules, func(rule directory.Rule) bool {
		hasOtherCount := rule.ReplicaCount != 0 && rule.ReplicaCount != current.ResolveRule(nil).ReplicaCount
		hasLaterSetting := rule.SpansRegions() || hasOtherCount || rule.CrossCell != nil || rule.QuotaBytes != 0
		return hasLaterSetting && keyspace.NewPrefixRange(rule.Prefix).Overlaps(keys)
	})
	if rows := keys.Intersect(namespaceKeys); !isLossy && len(current.Namespaces) > 0 && rights.HasRange(access.Read, keys) {
		prefixes, err := listNamespacePrefixes(ctx, backend, rows)
		if err != nil {
			return err
		}
		isLossy = len(prefixes) > 0
	}
	if !isLossy {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
		"this client has release 0.3, and its backup would lose the names of etcd namespaces, or the voters, replica counts, "+
			"quotas or cross-cell declarations of rules; upgrade the cutline command or the Go client "+
			"(another gRPC client avoids this check with knows_all_settings in GetSettings)")
}

// refuseOutdatedClient returns an error if the call of ctx is from the Go client of v0.1 or v0.2. A backup of the
// first omits TTLs and leases, and one of the second has deadlines without the outages since their writes. Both call
// ListBoundaries before they read a row. Later Go clients name their cluster in each call.
func refuseOutdatedClient(ctx context.Context) error {
	if hasClientRelease(ctx) || len(metadata.ValueFromIncomingContext(ctx, cutlinev1.ClusterIDHeader)) > 0 {
		return nil
	}
	userAgent := strings.Join(metadata.ValueFromIncomingContext(ctx, "user-agent"), ",")
	hasReadSettings := hasOutdatedCalls(ctx, calledListRules) || hasOutdatedCalls(ctx, calledGetSettings|calledListAccess)
	isOutdatedAgent := userAgent == outdatedUserAgent || strings.HasPrefix(userAgent, goUserAgentPrefix) && hasReadSettings
	if !isOutdatedAgent || !slices.Equal(metadata.ValueFromIncomingContext(ctx, "content-type"), []string{outdatedContentType}) {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
		"this client is older than release 0.3, and its backups would lose or shorten TTLs and leases; "+
			"upgrade the cutline command or the Go client (another gRPC client avoids this check with the header %s)", cutlinev1.ClusterIDHeader)
}
