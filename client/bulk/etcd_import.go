package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// etcd limits a page only by its rows, and counts all remaining keys for each one. The limit of an import therefore
// doubles while the pages are below targetEtcdPageBytes.
const (
	initialEtcdPageRows = 64
	maxEtcdPageRows     = 8192
	targetEtcdPageBytes = 8 << 20
	maxEtcdPageBytes    = 128 << 20
)

// ImportEtcd creates the namespace name with all keys and leases of the etcd cluster behind etcd, and returns it once
// it is open. The keys keep their revisions and versions, and the leases their IDs and remaining times. It only reads
// the source, and fails if a client has changed a key there before the copy was complete. Repeating the call completes
// an interrupted one, with the revision and the options of that.
func ImportEtcd(
	ctx context.Context, store *client.Client, name string, etcd grpc.ClientConnInterface, options ConversionOptions,
) (*client.Namespace, error) {
	i := etcdImporter{converter: converter{store: store}, etcd: etcd}
	header, err := i.readHeader(ctx)
	if err != nil {
		return nil, newError(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)
	}
	i.namespace, err = startConversion(ctx, store, name, client.NamespaceSettings{
		Region: options.Region, QuotaBytes: options.QuotaBytes,
		EtcdSource: &cutlinev1.EtcdSource{ClusterId: header.ClusterId, Revision: header.Revision},
	})
	if err != nil {
		return nil, err
	}
	err = i.loadRows(ctx, options.ReportProgress, i.scanSource)
	if err == nil {
		err = i.importLeases(ctx)
	}
	if err == nil {
		err = i.checkLaterChanges(ctx)
	}
	return i.finishConversion(ctx, err)
}

type etcdImporter struct {
	converter
	etcd grpc.ClientConnInterface
}

// callEtcd makes one call of the source within timeout.
func callEtcd[Request, Response any](
	ctx context.Context, timeout time.Duration,
	method func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return method(ctx, request, grpc.MaxCallRecvMsgSize(maxEtcdPageBytes))
}

// convertEtcdError keeps a status of the source from being classified as one of the store.
func convertEtcdError(err error) error {
	if errors.Is(err, rpctypes.ErrGRPCCompacted) || errors.Is(err, rpctypes.ErrGRPCFutureRev) {
		return newError(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED, "etcd no longer has the imported revision: %v", err)
	}
	return fmt.Errorf("read from etcd: %s", status.Convert(err).Message())
}

// readHeader returns the header of a linearizable read.
func (i *etcdImporter) readHeader(ctx context.Context) (*pb.ResponseHeader, error) {
	response, err := callEtcd(ctx, i.store.GetTimeout(), pb.NewKVClient(i.etcd).Range, &pb.RangeRequest{Key: []byte{0}})
	if err != nil {
		return nil, convertEtcdError(err)
	}
	return response.Header, nil
}

// scanSource passes each key at the imported revision to addRow.
func (i *etcdImporter) scanSource(ctx context.Context, addRow func(*cutlinev1.Row)) error {
	request := &pb.RangeRequest{
		Key: []byte{0}, RangeEnd: []byte{0}, Revision: i.namespace.EtcdSource.Revision, Limit: initialEtcdPageRows,
	}
	for {
		page, err := callEtcd(ctx, i.store.GetTimeout(), pb.NewKVClient(i.etcd).Range, request)
		if status.Code(err) == codes.ResourceExhausted && request.Limit > initialEtcdPageRows {
			request.Limit = initialEtcdPageRows
			continue
		} else if err != nil {
			return convertEtcdError(err)
		}
		pageBytes := 0
		for _, row := range page.Kvs {
			pageBytes += len(row.Key) + len(row.Value)
			request.Key = append(append(request.Key[:0], row.Key...), 0)
			addRow(&cutlinev1.Row{
				Key: row.Key, Value: row.Value, Revision: row.ModRevision, CreateRevision: row.CreateRevision,
				Version: uint64(row.Version), Lease: row.Lease,
			})
		}
		switch {
		case !page.More:
			return nil
		case pageBytes < targetEtcdPageBytes:
			request.Limit = min(2*request.Limit, maxEtcdPageRows)
		default:
			request.Limit = max(request.Limit/2, 1)
		}
	}
}

// importLeases also copies the leases without keys. One that has ended since the imported revision is not listed, so
// the namespace deletes its keys when it opens.
func (i *etcdImporter) importLeases(ctx context.Context) error {
	listed, err := callEtcd(ctx, i.store.GetTimeout(), pb.NewLeaseClient(i.etcd).LeaseLeases, new(pb.LeaseLeasesRequest))
	if err != nil {
		return convertEtcdError(err)
	}
	// A member that is behind can omit a lease from its list, so those of the rows stay in i.leases.
	for _, lease := range listed.Leases {
		i.addLease(&cutlinev1.Row{Lease: lease.ID})
	}
	return i.copyLeases(ctx, i.readEtcdLease)
}

// readEtcdLease completes loaded, unless its lease has ended.
func (i *etcdImporter) readEtcdLease(ctx context.Context, loaded *cutlinev1.LoadedLease) error {
	request := &pb.LeaseTimeToLiveRequest{ID: loaded.Id}
	found, err := callEtcd(ctx, i.store.GetTimeout(), pb.NewLeaseClient(i.etcd).LeaseTimeToLive, request)
	if err != nil {
		return convertEtcdError(err)
	}
	const millisecondsPerSecond = 1000
	loaded.TtlMs = uint64(found.GrantedTTL) * millisecondsPerSecond
	// etcd rounds the remaining time down, and a lease must not end early.
	loaded.RemainingMs = uint64(min(max(found.TTL, 0)+1, found.GrantedTTL)) * millisecondsPerSecond
	return nil
}

// checkLaterChanges fails if the namespace would lack a write of the source. The end of a lease is no such write.
func (i *etcdImporter) checkLaterChanges(ctx context.Context) error {
	header, err := i.readHeader(ctx)
	revision := i.namespace.EtcdSource.Revision
	if err != nil || header.Revision == revision {
		return err
	}
	watchContext, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(i.etcd).Watch(watchContext, grpc.MaxCallRecvMsgSize(maxEtcdPageBytes))
	if err != nil {
		return convertEtcdError(err)
	}
	creation := &pb.WatchCreateRequest{
		Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: revision + 1, PrevKv: true, Fragment: true,
	}
	// Recv reports a failure.
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: creation}})
	endedLeases := map[int64]bool{}
	for isFragment := false; revision < header.Revision || isFragment; {
		timer := time.AfterFunc(i.store.GetTimeout(), cancel)
		response, err := stream.Recv()
		timer.Stop()
		switch {
		case err != nil:
			return convertEtcdError(err)
		case response.CompactRevision != 0:
			return convertEtcdError(rpctypes.ErrGRPCCompacted)
		case response.Canceled:
			return convertEtcdError(errors.New(response.CancelReason))
		}
		isFragment = response.Fragment
		for _, event := range response.Events {
			revision = event.Kv.ModRevision
			if err := i.requireLeaseEnd(ctx, event, endedLeases); err != nil {
				return err
			}
		}
	}
	return i.removeLeases(ctx, endedLeases)
}

// removeLeases ends those of endedLeases that still existed when they were copied.
func (i *etcdImporter) removeLeases(ctx context.Context, endedLeases map[int64]bool) error {
	var removed []*cutlinev1.LoadedLease
	for id := range endedLeases {
		if copied := i.leases[id]; copied != nil && !hasLeaseEnded(copied) {
			removed = append(removed, &cutlinev1.LoadedLease{Id: id})
		}
	}
	for leases := range slices.Chunk(removed, maxLoadRowCount) {
		if err := i.sendLoad(ctx, &cutlinev1.LoadNamespaceRequest{Leases: leases}); err != nil {
			return err
		}
	}
	return nil
}

// requireLeaseEnd fails unless event deletes a key whose lease has ended. endedLeases holds earlier results.
func (i *etcdImporter) requireLeaseEnd(ctx context.Context, event *mvccpb.Event, endedLeases map[int64]bool) error {
	lease := &cutlinev1.LoadedLease{Id: event.PrevKv.GetLease()}
	isLeasedDeletion := event.Type == mvccpb.Event_DELETE && lease.Id != 0
	if isLeasedDeletion && !endedLeases[lease.Id] {
		if err := i.readEtcdLease(ctx, lease); err != nil {
			return err
		}
		endedLeases[lease.Id] = lease.TtlMs == 0
	}
	if isLeasedDeletion && endedLeases[lease.Id] {
		return nil
	}
	return newError(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
		"key %.200q has changed in etcd at revision %d, after the imported revision %d; stop the clients of etcd",
		event.Kv.Key, event.Kv.ModRevision, i.namespace.EtcdSource.Revision)
}
