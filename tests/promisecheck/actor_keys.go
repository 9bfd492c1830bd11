package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const bulkKeyCount = 400

func (a *Actor) useKeys() {
	key, ttl := a.chooseKey(), chooseElement(a.random, []int64{1, 50, 300, 1000, 2500, 4000})*1000
	switch choice := a.random.IntN(20); {
	case choice < 4:
		a.putKey(Put{Key: key, TTL: ttl})
	case choice < 5:
		a.putKey(Put{Key: fmt.Sprintf("%su/%04d", a.choosePrefix(), a.random.IntN(10000)), TTL: ttl})
	case choice < 7:
		a.putKey(Put{Key: key})
	case choice < 9:
		a.runTransaction(Put{TTL: ttl * int64(choice-7)})
	case choice < 11:
		a.runCall(
			&Call{Kind: "increment", Puts: []Put{{Key: key, KeepsExpiry: true}}},
			func(ctx context.Context, call *Call) (err error) {
				_, call.Revision, err = a.store.Increment(ctx, key, call.ID)
				return err
			},
		)
	case choice < 13:
		a.listRows(a.chooseRange())
	default:
		a.getKey(key, &Call{Kind: "get"})
	}
}

func (a *Actor) putKey(put Put) {
	if a.space == etcdSpace {
		a.runCall(&Call{Kind: "etcd-put", Puts: []Put{put}}, func(ctx context.Context, call *Call) error {
			request := &pb.PutRequest{
				Key:         []byte(put.Key),
				Value:       call.formatValue(),
				Lease:       put.Lease,
				IgnoreLease: put.KeepsExpiry,
				PrevKv:      a.random.IntN(2) == 0,
			}
			response, err := pb.NewKVClient(a.node.connection).Put(ctx, request)
			if err == nil {
				call.Revision, call.Header = response.Header.Revision, response.Header.Revision
				if request.PrevKv {
					call.Reads = []Read{{getKeyRange(put.Key), call.Revision - 1, convertEtcdRows(response.PrevKv), true}}
				}
			}
			return err
		})
		return
	}
	a.runCall(&Call{Kind: "put", Puts: []Put{put}}, func(ctx context.Context, call *Call) (err error) {
		call.Revision, err = a.store.Put(ctx, put.Key, call.formatValue(), put.listOptions()...)
		return err
	})
}

func (p Put) listOptions() []client.WriteOption {
	switch {
	case p.TTL != 0:
		return []client.WriteOption{client.WithTTL(time.Duration(p.TTL) * time.Microsecond)}
	case p.Lease != 0:
		return []client.WriteOption{client.WithLease(client.LeaseID(p.Lease))}
	}
	return nil
}

// runTransaction reads a group, deletes its keys 0 and 1 or 4 and 5, and puts two others like template.
func (a *Actor) runTransaction(template Put) {
	if a.space == leaseSpace && a.random.IntN(3) == 0 {
		a.runCrossCellTransaction(template)
		return
	}
	group, offset := a.chooseGroup(), 4*a.random.IntN(2)
	keys, deleted := client.Prefix(group), client.Between(fmt.Sprint(group, offset), fmt.Sprint(group, offset+2))
	call := &Call{Kind: "txn", Deletes: []client.Range{deleted}}
	for _, index := range []int{2 + a.random.IntN(2), 4 - offset + a.random.IntN(2)} {
		template.Key = fmt.Sprint(group, index)
		call.Puts = append(call.Puts, template)
	}
	if a.space == etcdSpace {
		call.Kind = "etcd-txn"
	}
	a.runCall(call, func(ctx context.Context, call *Call) error {
		if call.IsEtcd {
			request := &pb.TxnRequest{Success: []*pb.RequestOp{
				{
					Request: &pb.RequestOp_RequestRange{
						RequestRange: &pb.RangeRequest{Key: []byte(keys.Start), RangeEnd: []byte(keys.End)},
					},
				},
				{
					Request: &pb.RequestOp_RequestDeleteRange{
						RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(deleted.Start), RangeEnd: []byte(deleted.End)},
					},
				},
			}}
			for _, put := range call.Puts {
				request.Success = append(
					request.Success,
					&pb.RequestOp{
						Request: &pb.RequestOp_RequestPut{
							RequestPut: &pb.PutRequest{Key: []byte(put.Key), Value: call.formatValue(), Lease: put.Lease},
						},
					},
				)
			}
			response, err := pb.NewKVClient(a.node.connection).Txn(ctx, request)
			if err == nil {
				call.Revision, call.Header = response.Header.Revision, response.Header.Revision
				call.Count = response.Responses[1].GetResponseDeleteRange().Deleted
				call.Reads = []Read{
					{keys, call.Revision - 1, convertEtcdRows(response.Responses[0].GetResponseRange().Kvs...), true},
				}
			}
			return err
		}
		operations := []client.Op{client.OpList(keys, 0), client.OpDeleteRange(deleted)}
		for _, put := range call.Puts {
			operations = append(operations, client.OpPut(put.Key, call.formatValue(), put.listOptions()...))
		}
		result, err := a.store.Txn(ctx, client.Txn{Then: append(operations, client.OpList(keys, 0))})
		if err == nil {
			call.Revision, call.Count = result.Revision, int64(result.Results[1].Count)
			call.Reads = []Read{
				{keys, call.Revision - 1, convertClientRows(result.Results[0].Rows), true},
				{keys, call.Revision, convertClientRows(result.Results[4].Rows), true},
			}
		}
		return err
	})
}

// getKey records call as a get of key through gRPC, with the bounds of call.
func (a *Actor) getKey(key string, call *Call) {
	a.runCall(call, func(ctx context.Context, call *Call) error {
		response, err := cutlinev1.NewStoreClient(a.node.connection).Get(ctx, &cutlinev1.GetRequest{
			Key: []byte(key), MaxStalenessMs: uint32(call.Bounds.MaxStaleness / 1000), MinRevision: call.Bounds.MinRevision,
		})
		if err == nil {
			call.Reads = []Read{{getKeyRange(key), response.Revision, nil, !call.isBounded()}}
			if response.Row != nil {
				response.Row.Key = []byte(key)
				call.Reads[0].Rows = convertAPIRows(response.Row)
			}
		}
		return err
	})
}

// listRows records each row of a list as a linearizable read, and checks their order.
func (a *Actor) listRows(keys client.Range) {
	a.runCall(&Call{Kind: "list", ListedKeys: keys}, func(ctx context.Context, call *Call) error {
		for row, err := range a.store.List(ctx, keys, 0) {
			if err != nil {
				return err
			}
			if count := len(call.Reads); count > 0 && call.Reads[count-1].Keys.Start >= row.Key || !keys.Contains(row.Key) {
				a.recorder.addViolation("lists", "the list of %q has key %q at index %d", keys, row.Key, count)
			}
			call.Reads = append(call.Reads, Read{getKeyRange(row.Key), row.Revision, []Version{convertClientRow(row)}, true})
		}
		return nil
	})
}

func (a *Actor) useBulkKeys() {
	prefix := a.choosePrefix() + "z/"
	call := &Call{Kind: "write-rows"}
	for index := a.random.IntN(2) * a.random.IntN(bulkKeyCount); index < bulkKeyCount; index++ {
		call.Puts = append(call.Puts, Put{Key: fmt.Sprintf("%s%03d", prefix, index)})
	}
	a.runCall(call, func(ctx context.Context, call *Call) error {
		var batch []byte
		for _, put := range call.Puts {
			batch = cutlinev1.AppendBatchRow(batch, []byte(put.Key), call.formatValue(), 0)
		}
		result, err := a.store.WriteRowBatch(ctx, batch)
		if call.Revision, call.Count = result.Revision, int64(result.StoredCount); len(result.NextKey) > 0 {
			call.Puts = call.Puts[:slices.IndexFunc(call.Puts, func(put Put) bool { return put.Key == string(result.NextKey) })]
		}
		return err
	})
	keys := client.Between(prefix[:len("px/a/")]+chooseElement(a.random, []string{"u/9", "z/", "z/050"}), prefix+"999")
	a.runCall(
		&Call{Kind: "delete-range", Deletes: []client.Range{keys}},
		func(ctx context.Context, call *Call) (err error) {
			call.Count, err = a.store.DeleteRange(ctx, keys, nil)
			return err
		},
	)
	time.Sleep(700 * time.Millisecond)
}

// crossCellPrefixes are the shards of leaseSpace that are declared for transactions across cells.
var crossCellPrefixes = []string{"px/a/", "px/m/"}

// runCrossCellTransaction puts its home key like template, reads and deletes a range of another group, and puts a
// third key. Its locks thus meet expiries, ends of leases, range deletes and batches of rows.
func (a *Actor) runCrossCellTransaction(template Put) {
	choosePrefix := func() string { return chooseElement(a.random, crossCellPrefixes) }
	template.Key = formatKey(choosePrefix(), 2*a.random.IntN(10))
	otherKey := chooseElement(a.random, []string{
		formatKey(choosePrefix(), 1+2*a.random.IntN(10)),
		fmt.Sprintf("%sz/%03d", choosePrefix(), a.random.IntN(bulkKeyCount)),
	})
	group := fmt.Sprintf("%sg/%d/", choosePrefix(), a.random.IntN(6))
	keys, deleted := client.Prefix(group), client.Between(group+"1", group+"4")
	call := &Call{Kind: "cross-cell-txn", Puts: []Put{template, {Key: otherKey}}, Deletes: []client.Range{deleted}}
	a.runCall(call, func(ctx context.Context, call *Call) error {
		result, err := a.store.Txn(ctx, client.Txn{HomeKey: template.Key, Then: []client.Op{
			client.OpList(keys, 0),
			client.OpDeleteRange(deleted),
			client.OpPut(template.Key, call.formatValue(), template.listOptions()...),
			client.OpPut(otherKey, call.formatValue()),
		}})
		if err == nil {
			call.Revision, call.Count = result.Revision, int64(result.Results[1].Count)
			call.Reads = []Read{{keys, call.Revision - 1, convertClientRows(result.Results[0].Rows), true}}
		}
		return err
	})
}
