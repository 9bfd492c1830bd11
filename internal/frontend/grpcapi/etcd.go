package grpcapi

import (
	"context"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/etcdapi"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// keyWatchRetryDelay separates a failure of the feed of WatchNamespace from its next attempt.
const keyWatchRetryDelay = 100 * time.Millisecond

// etcdBackend implements etcdapi.Backend.
type etcdBackend struct{ server *Server }

func (b etcdBackend) DescribeMember() (etcdapi.Member, error) {
	backend, err := b.server.getBackend()
	if err != nil {
		return etcdapi.Member{}, err
	}
	member := etcdapi.Member{ClusterTime: backend.keys.GetClusterTime(), UsesTLS: b.server.guard != nil}
	if backend.cells != nil {
		member.ID, member.Directory = backend.cells.DescribeNode()
	}
	return member, nil
}

func (b etcdBackend) IsServing() bool { return b.server.isServingEtcd() }

func (b etcdBackend) ListFullNodes() []directory.NodeID {
	if backend, err := b.server.getBackend(); err == nil {
		return backend.cells.ListFullNodes()
	}
	return nil
}

func (b etcdBackend) MayReachLeader(key []byte) bool {
	backend, err := b.server.getBackend()
	return err == nil && backend.cells.MayReachLeader(key)
}

func (b etcdBackend) ShouldDiscardValues(prefix []byte) bool {
	backend, err := b.server.getBackend()
	return err == nil && backend.cells.ShouldDiscardValues(prefix)
}

func (b etcdBackend) SelectNamespace(ctx context.Context) (*directory.Namespace, error) {
	return b.server.selectNamespace(ctx)
}

func (b etcdBackend) IsNameClosed(ctx context.Context, name string) (bool, error) {
	backend, err := b.server.getBackend()
	if err != nil {
		return false, err
	}
	if err := refreshDirectory(ctx, backend.namespaces); err != nil {
		return false, err
	}
	current := backend.namespaces.GetDirectory().FindNamespace(name)
	return current == nil || current.State != directory.NamespaceOpen, nil
}

func (b etcdBackend) FindNamespaceAuthority(ctx context.Context) string {
	for _, authority := range metadata.ValueFromIncomingContext(ctx, ":authority") {
		if name, _ := parseNamespaceHost(authority); name != "" {
			return trimScheme(authority)
		}
	}
	return ""
}

func (b etcdBackend) CheckAccess(ctx context.Context, prefix []byte, level cutlinev1.AccessLevel) error {
	if caller := b.server.getCaller(ctx); caller != nil {
		recordCheckedNamespace(ctx, prefix)
		return caller.RecordFailure(caller.GetRights().CheckRange(level, keyspace.NewPrefixRange(prefix)))
	}
	return nil
}

func (b etcdBackend) DescribeCaller(ctx context.Context) (principalID uint32, hasRateLimit bool) {
	rights := b.server.getCaller(ctx).GetRights()
	return rights.GetPrincipalID(), rights.HasRateLimit()
}

func (b etcdBackend) AdmitCall(ctx context.Context, request proto.Message) error {
	caller := b.server.getCaller(ctx)
	if caller == nil {
		return nil
	}
	markMetered(ctx)
	if err := caller.RecordFailure(caller.AdmitCall()); err != nil {
		return err
	}
	if caller.GetRights().HasRateLimit() {
		caller.ChargeUnits(countUnits(request) - 1)
	}
	// A caller without any grant learns nothing about the namespaces.
	return caller.RecordFailure(caller.GetRights().CheckAnyGrant())
}

func (b etcdBackend) ChargeBytes(ctx context.Context, byteCount int) {
	if caller := b.server.getCaller(ctx); caller != nil && caller.GetRights().HasRateLimit() {
		caller.ChargeUnits(byteCount / access.UnitBytes)
	}
}

func (b etcdBackend) WaitForLimit(ctx context.Context) {
	if caller := b.server.getCaller(ctx); caller != nil && caller.GetRights().HasRateLimit() {
		caller.WaitForLimit(ctx)
		caller.ChargeUnits(1)
	}
}

func (b etcdBackend) Execute(ctx context.Context, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	backend, err := b.server.getBackend()
	if err != nil {
		return nil, err
	}
	operation.TimeoutMs = uint32(getTimeout(ctx).Milliseconds())
	await := awaitRead[*cutlinev1.Result]
	if operation.Type.IsWrite() {
		operation.Principal = b.server.getCaller(ctx).GetRights().GetPrincipalID()
		await = awaitChange
	}
	// The guarded backend would leave the operation to administrators, as it must for those that clients build.
	result, err := await(ctx, b.server, func(_ *storeBackend, done func(*cutlinev1.Result, error)) {
		backend.keys.Execute([]*cutlinev1.Operation{operation}, func(result *cutlinev1.Result) { done(result.Clone(), nil) })
	})
	if err == nil && result.Error != nil {
		return nil, result.Error
	}
	return result, err
}

func (b etcdBackend) ReadApplied(operation *cutlinev1.Operation) *cutlinev1.Result {
	if backend, err := b.server.getBackend(); err == nil {
		if response := backend.cells.ReadAppliedNamespace(operation.Key, operation.Value); response != nil {
			return &cutlinev1.Result{Row: &cutlinev1.Row{Value: response}}
		}
	}
	return nil
}

func (b etcdBackend) ReadSnapshot(ctx context.Context, keys keyspace.Range, cellRevision int64) ([]*cutlinev1.Row, []byte, error) {
	request := &cutlinev1.ScanRequest{
		Range:    &cutlinev1.KeyRange{Start: keys.Start, End: keys.End},
		Snapshot: &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: cellRevision}}, TimeoutMs: uint32(getTimeout(ctx).Milliseconds()),
	}
	page, err := awaitRead(ctx, b.server, func(backend *storeBackend, done func(*replica.Page, error)) {
		backend.cells.OpenScan(request, false, func(scan *gateway.Scan, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			scan.UseCurrentDeadlines(true) // They only order the leases.
			scan.ReadNext(done)
		})
	})
	if err != nil {
		return nil, nil, err
	}
	return page.Rows, page.NextKey, nil
}

// WatchNamespace also follows the state row through the feed, for a node whose replica is absent, behind or isolated.
func (b etcdBackend) WatchNamespace(ctx context.Context, prefix []byte, listener etcdapi.Listener) {
	if backend, err := b.server.getBackend(); err == nil {
		context.AfterFunc(ctx, backend.cells.ListenToNamespace(prefix, listener.HandleApply))
	}
	go func() {
		for ctx.Err() == nil {
			b.followStateRow(ctx, namespace.BuildStateKey(prefix), listener)
			listener.HandleInterruption()
			select {
			case <-ctx.Done():
			case <-time.After(keyWatchRetryDelay):
			}
		}
	}()
}

func reportState(value []byte, listener etcdapi.Listener) {
	if revision := namespace.DecodeRevision(value); revision != 0 {
		listener.HandleRevision(revision)
	} else {
		listener.HandleInterruption()
	}
}

// followStateRow returns once the feed of key fails or ctx ends.
func (b etcdBackend) followStateRow(ctx context.Context, key []byte, listener etcdapi.Listener) {
	backend, err := b.server.getBackend()
	if err != nil {
		return
	}
	session := backend.feeds.OpenSession()
	defer session.Close()
	keys := keyspace.NewKeyRange(key)
	session.StartWatch(&cutlinev1.StartWatch{Range: &cutlinev1.KeyRange{Start: keys.Start, End: keys.End}})
	failed := make(chan struct{})
	isStarted := false
	var handleResponse func(*cutlinev1.WatchResponse, error)
	handleResponse = func(response *cutlinev1.WatchResponse, err error) {
		for _, update := range response.GetUpdates() {
			if update.Error != nil {
				err = update.Error
			} else if !isStarted || len(update.Lagging) > 0 {
				isStarted = true
				listener.HandleInterruption()
			} else if len(update.Changes) > 0 {
				reportState(update.Changes[len(update.Changes)-1].Value, listener)
			}
		}
		if err != nil {
			close(failed)
		} else {
			session.ReadNext(handleResponse)
		}
	}
	session.ReadNext(handleResponse)
	select {
	case <-failed:
	case <-ctx.Done():
	}
}
