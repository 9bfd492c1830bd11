package grpcapi

import (
	"cmp"
	"context"
	"errors"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/etcdapi"
	"github.com/muralto/cutline/internal/frontend/feed"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// etcdBackend implements etcdapi.Backend.
type etcdBackend struct{ storeService }

func (b *etcdBackend) DescribeMember() (etcdapi.Member, error) {
	backend, err := b.server.getBackend()
	if err != nil {
		return etcdapi.Member{}, err
	}
	member := etcdapi.Member{ClusterTime: backend.keys.GetClusterTime(), UsesTLS: b.server.guard != nil}
	member.ID, member.Directory = backend.cells.DescribeNode()
	return member, nil
}

func (b *etcdBackend) ListFullNodes() []directory.NodeID {
	if backend, err := b.server.getBackend(); err == nil {
		return backend.cells.ListFullNodes()
	}
	return nil
}

func (b *etcdBackend) MayReachLeader(key []byte) bool {
	backend, err := b.server.getBackend()
	return err == nil && backend.cells.MayReachLeader(key)
}

func (b *etcdBackend) GetMemoryBytes() int64 {
	if backend, err := b.server.getBackend(); err == nil {
		return backend.cells.GetMemoryBytes()
	}
	return 0
}

func (b *etcdBackend) Execute(ctx context.Context, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	if caller := b.server.getCaller(ctx); caller != nil && etcdapi.IsAdmitted(ctx) {
		caller.WaitForLimit(ctx)
	}
	result, err := b.executeOperation(ctx, &cutlinev1.WriteOptions{AfterRevision: operation.AfterRevision}, operation)
	if caller := b.server.getCaller(ctx); caller != nil && err == nil && caller.GetRights().HasRateLimit() {
		caller.ChargeUnits(result.SizeVT() / access.UnitBytes)
	}
	return result, err
}

func (b *etcdBackend) GetTimeBounds() (gateway.TimeBounds, error) {
	backend, err := b.server.getBackend()
	if err != nil {
		return gateway.TimeBounds{}, err
	}
	if backend.cells == nil {
		now := backend.keys.GetClusterTime()
		return gateway.TimeBounds{Earliest: now, Latest: now}, nil
	}
	return backend.cells.GetTimeBounds(), nil
}

// SurveyTimeBounds does not use awaitRead, which would exempt the call of ctx from its charge to the rate limit.
func (b *etcdBackend) SurveyTimeBounds(ctx context.Context) (gateway.TimeBounds, error) {
	backend, err := b.server.getBackend()
	if err != nil || backend.cells == nil || !backend.cells.CanSurveyTimeBounds() {
		return gateway.TimeBounds{}, cmp.Or(err, errors.ErrUnsupported)
	}
	results := make(chan gateway.TimeBounds, 1)
	backend.cells.SurveyTimeBounds(func(bounds gateway.TimeBounds) { results <- bounds })
	select {
	case bounds := <-results:
		return bounds, nil
	case <-ctx.Done():
		return gateway.TimeBounds{}, ctx.Err()
	case <-b.server.stopping.Done():
		return gateway.TimeBounds{}, newStoppingError()
	}
}

func (b *etcdBackend) GetTimeout(ctx context.Context) time.Duration { return getTimeout(ctx) }

func (b *etcdBackend) FindCellRange(key []byte) keyspace.Range {
	backend, err := b.server.getBackend()
	if err != nil || backend.cells == nil {
		return keyspace.Range{}
	}
	return backend.cells.FindCellRange(key)
}

func (b *etcdBackend) AdvanceCell(key []byte, revision int64, timeout time.Duration) error {
	advance := &cutlinev1.Operation{
		Type:          cutlinev1.OperationType_OPERATION_TYPE_ADVANCE,
		Key:           key,
		AfterRevision: revision,
		TimeoutMs:     uint32(timeout.Milliseconds()),
	}
	backend, err := b.server.getBackend()
	if err != nil {
		return err
	}
	failures := make(chan *cutlinev1.Error, 1)
	backend.keys.Execute([]*cutlinev1.Operation{advance}, func(result *cutlinev1.Result) {
		failures <- result.Error.CloneVT()
	})
	select {
	case failure := <-failures:
		if failure != nil {
			return failure
		}
		return nil
	case <-b.server.stopping.Done():
		return newStoppingError()
	}
}

func (b *etcdBackend) CheckAnyGrant(ctx context.Context) error {
	if caller := b.server.getCaller(ctx); caller != nil {
		return caller.RecordFailure(caller.GetRights().CheckAnyGrant())
	}
	return nil
}

func (b *etcdBackend) CheckRead(ctx context.Context, keys keyspace.Range) error {
	if caller := b.server.getCaller(ctx); caller != nil {
		return caller.RecordFailure(caller.GetRights().CheckRange(access.Read, keys))
	}
	return nil
}

// admitRead applies the grants and the rate limit of the caller to a read that is no operation.
func (b *etcdBackend) admitRead(ctx context.Context, keys keyspace.Range) error {
	markMetered(ctx)
	if caller := b.server.getCaller(ctx); caller != nil && etcdapi.IsAdmitted(ctx) {
		caller.WaitForLimit(ctx)
		caller.ChargeUnits(1)
	} else if caller != nil {
		if err := caller.RecordFailure(caller.AdmitCall()); err != nil {
			return err
		}
	}
	return b.CheckRead(ctx, keys)
}

func (b *etcdBackend) SelectRevision(ctx context.Context, keys keyspace.Range, minRevision int64) (int64, error) {
	if err := b.admitRead(ctx, keys); err != nil {
		return 0, err
	}
	survey, err := awaitRead(ctx, b.server, func(backend *storeBackend, done func(gateway.CellSurvey, error)) {
		backend.cells.SurveyCells(keys, 0, getTimeout(ctx), func(survey gateway.CellSurvey, err error) {
			if err == nil && (len(survey.Boundaries) > 0 || survey.Revision < minRevision) {
				survey.Revision = max(survey.Revision, minRevision)
				backend.cells.AdvanceCells(append(survey.Boundaries, keys.Start), survey.Revision)
			}
			done(survey, err)
		})
	})
	return survey.Revision, err
}

func (b *etcdBackend) ReadPages(ctx context.Context, keys keyspace.Range, revision int64, isCountOnly bool, handlePage func(*replica.Page) error) error {
	if err := b.admitRead(ctx, keys); err != nil {
		return err
	}
	request := &cutlinev1.ScanRequest{
		Range: &cutlinev1.KeyRange{Start: keys.Start, End: keys.End}, Snapshot: &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: revision}},
		TimeoutMs: uint32(getTimeout(ctx).Milliseconds()),
	}
	caller := b.server.getCaller(ctx)
	return b.readPages(ctx, request, isCountOnly, func(page *replica.Page, _ *cutlinev1.Snapshot) error {
		if caller != nil && caller.GetRights().HasRateLimit() {
			caller.WaitForLimit(ctx)
			caller.ChargeUnits(max((&cutlinev1.ScanResponse{Rows: page.Rows}).SizeVT(), min(int(page.RowCount), cutlinev1.PageBytes)) / access.UnitBytes)
		}
		if err := b.CheckRead(ctx, keys); err != nil {
			return err
		}
		return handlePage(page)
	})
}

func (b *etcdBackend) OpenWatchSession(ctx context.Context) (*feed.Session, <-chan struct{}, error) {
	session, err := b.server.openWatchSession(ctx)
	return session, b.server.stopping.Done(), err
}
