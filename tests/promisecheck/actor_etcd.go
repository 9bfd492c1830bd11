package main

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/muralto/cutline/client"
)

func (a *Actor) useEtcdKeys() {
	switch choice := a.random.IntN(10); {
	case choice < 3:
		a.putKey(Put{Key: a.chooseKey(), KeepsExpiry: choice == 0})
	case choice < 5:
		a.runTransaction(Put{})
	case choice < 6:
		a.deleteEtcdKey(a.chooseKey())
	default:
		a.readEtcdRange(a.chooseRange(), 0)
	}
}

func (a *Actor) readEtcdRange(keys client.Range, revision int64) *Call {
	return a.runCall(&Call{Kind: "etcd-range"}, func(ctx context.Context, call *Call) error {
		request := &pb.RangeRequest{
			Key:          []byte(keys.Start),
			RangeEnd:     []byte(keys.End),
			Revision:     revision,
			Serializable: a.random.IntN(4) == 0,
		}
		response, err := pb.NewKVClient(a.node.connection).Range(ctx, request)
		if err == nil {
			call.Reads = []Read{{keys, revision, convertEtcdRows(response.Kvs...), revision == 0}}
			if revision == 0 {
				call.Reads[0].Revision = response.Header.Revision
			}
			call.Header = response.Header.Revision
		}
		return err
	})
}

func (a *Actor) deleteEtcdKey(key string) {
	a.runCall(
		&Call{Kind: "etcd-delete", Deletes: []client.Range{getKeyRange(key)}},
		func(ctx context.Context, call *Call) error {
			request := &pb.DeleteRangeRequest{Key: []byte(key), PrevKv: true}
			response, err := pb.NewKVClient(a.node.connection).DeleteRange(ctx, request)
			if err != nil {
				return err
			}
			call.Header = response.Header.Revision
			read := Read{getKeyRange(key), call.Header, convertEtcdRows(response.PrevKvs...), true}
			if response.Deleted == 0 {
				call.Deletes = nil // The call takes no revision, and is only a read.
			} else {
				call.Revision, call.Count = call.Header, response.Deleted
				read.Revision--
			}
			call.Reads = []Read{read}
			return nil
		},
	)
}

// runEtcdWatch runs three etcd watches on one stream: without a start, from a header, and from an earlier revision.
func (a *Actor) runEtcdWatch() {
	var subscriptions []*Subscription
	for index := range 3 {
		subscription := &Subscription{
			Name:        "etcd watch on " + a.node.name,
			Keys:        a.chooseRange(),
			IsEtcd:      true,
			IsOrdered:   true,
			HasPrevious: a.random.IntN(2) == 0,
		}
		if index > 0 {
			if call := a.readEtcdRange(subscription.Keys, 0); call.Outcome == outcomeSucceeded {
				subscription.FromRevision = max(1, call.Header-int64(index-1)*a.random.Int64N(500))
				a.readEtcdRange(subscription.Keys, subscription.FromRevision)
			}
		}
		subscriptions = append(subscriptions, subscription)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(200+a.random.IntN(4500))*time.Millisecond)
	defer cancel()
	stream, err := pb.NewWatchClient(a.node.connection).Watch(ctx)
	if err != nil {
		time.Sleep(100 * time.Millisecond)
		return
	}
	for index, subscription := range subscriptions {
		request := &pb.WatchCreateRequest{
			Key:      []byte(subscription.Keys.Start),
			RangeEnd: []byte(subscription.Keys.End),
			PrevKv:   subscription.HasPrevious,
			WatchId:  int64(index + 1),
		}
		if subscription.FromRevision != 0 {
			request.StartRevision = subscription.FromRevision + 1
		}
		_ = stream.Send(
			&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}},
		) // Recv returns the error.
	}
	go func() {
		progress := &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}
		for stream.Send(&pb.WatchRequest{RequestUnion: progress}) == nil {
			time.Sleep(300 * time.Millisecond)
		}
	}()
	for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
		now := time.Now().UnixMicro()
		for index, subscription := range subscriptions {
			switch {
			case response.WatchId != int64(index+1) && response.WatchId != -1:
			case subscription.CompactedAt != 0: // The progress of the stream no longer concerns this watch.
			case response.Canceled && response.CompactRevision != 0 && a.settings.usesRecovery:
				subscription.CompactedAt = now
			case response.Canceled:
				a.recorder.addViolation("api", "%s from revision %d was canceled: {%v}", subscription.Name,
					subscription.FromRevision, response)
			case response.Created:
				if subscription.FromRevision == 0 {
					subscription.FromRevision, subscription.FirstUpdateTime = response.Header.Revision, now
				}
				defer a.addSubscription(a.space, subscription)
			default:
				updateIndex := len(subscription.Events)
				for _, received := range response.Events {
					event := Event{
						Version:        convertEtcdRows(received.Kv)[0],
						ReceiveTime:    now,
						ClosedRevision: subscription.ClosedRevision,
						UpdateIndex:    updateIndex,
					}
					event.Version.Deleted = received.Type == mvccpb.Event_DELETE
					if received.PrevKv != nil {
						event.Previous = convertEtcdRows(received.PrevKv)[0]
					}
					subscription.Events = append(subscription.Events, event)
				}
				subscription.ClosedRevision = max(subscription.ClosedRevision, response.Header.Revision)
			}
		}
	}
}
