package main

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/muralto/cutline/client"
)

// startSpaceStreams starts the feeds that become the Log of each CallHistory, and continuous watches in each region.
func (o *Observers) startSpaceStreams(ctx context.Context, running *sync.WaitGroup) {
	running.Go(func() { o.followNamespace(ctx) })
	for _, space := range []KeySpace{leaseSpace, transferSpace, openLoopSpace} {
		running.Go(func() { o.followSpaceChanges(ctx, space) })
	}
	leaseRanges := []client.Range{client.Prefix("px/a/"), client.Prefix("px/b/"), client.Between("px/c/", "px0")}
	for regionIndex, keys := range leaseRanges {
		running.Go(func() { o.followSpaceWatch(ctx, leaseSpace, keys, regionIndex) })
		running.Go(func() { o.followSpaceWatch(ctx, transferSpace, transferSpace.getKeys(), regionIndex) })
	}
}

func (o *Observers) followSpaceChanges(ctx context.Context, space KeySpace) {
	var log []Version
	var cuts []uint64
	options := client.ChangesOptions{FromCut: new(uint64(0))}
	runSession := func(ctx context.Context, store *client.Client) (bool, error) {
		for batch, err := range store.Changes(ctx, space.getKeys(), options) {
			if err != nil {
				return false, err
			}
			for _, change := range batch.Changes {
				log = append(log, convertClientChange(change))
				cuts = append(cuts, change.Cut)
			}
			options.ResumeToken = batch.ResumeToken
			if final := o.finalCut.Load(); final != nil && batch.CompletedCut >= final.Number {
				o.setLog(space, log, cuts, final.Watermark)
				return true, nil
			}
		}
		return false, nil
	}
	o.repeatSessions(ctx, o.createRandom(4000+int(space)), regionNames[0], "changes of "+space.String(), runSession)
}

func (o *Observers) followSpaceWatch(ctx context.Context, space KeySpace, keys client.Range, regionIndex int) {
	subscription := &Subscription{Name: "continuous watch in " + regionNames[regionIndex], Keys: keys}
	options := client.WatchOptions{FromRevision: new(int64(0))}
	runSession := func(ctx context.Context, store *client.Client) (bool, error) {
		for update, err := range store.Watch(ctx, keys, options) {
			if err != nil {
				return false, err
			}
			subscription.addUpdate(update)
			options.ResumeToken = update.ResumeToken
			if final := o.finalCut.Load(); final != nil && update.Revision >= final.Watermark {
				return true, nil
			}
		}
		return false, nil
	}
	random := o.createRandom(4100 + 10*int(space) + regionIndex)
	o.repeatSessions(ctx, random, regionNames[regionIndex], subscription.Name, runSession)
	o.addSubscription(space, subscription)
}

// followNamespace records the Log of etcdSpace from a watch that it resumes on each node in turn. After the final
// cut it writes a key outside etcdSpace, whose event marks the end.
func (o *Observers) followNamespace(ctx context.Context) {
	const endKey = "end"
	var log []Version
	nextRevision := int64(1)
	runSession := func(node *Node) error {
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		if o.finalCut.Load() != nil {
			if _, err := pb.NewKVClient(node.connection).Put(ctx, &pb.PutRequest{Key: []byte(endKey)}); err != nil {
				return err
			}
		}
		stream, err := pb.NewWatchClient(node.connection).Watch(ctx)
		if err != nil {
			return err
		}
		request := &pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: nextRevision}
		// Recv returns the error.
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
		for {
			response, err := stream.Recv()
			if err != nil {
				return err
			}
			for _, event := range response.Events {
				version := convertEtcdRows(event.Kv)[0]
				if version.Key == endKey {
					return nil
				}
				version.Deleted = event.Type == mvccpb.Event_DELETE
				log = append(log, version)
				nextRevision = version.Revision + 1
			}
		}
	}
	var err error
	for index := 0; ctx.Err() == nil; index++ {
		if err = runSession(o.nodes[index%len(o.nodes)]); err == nil {
			o.setLog(etcdSpace, log, nil, nextRevision)
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	o.recorder.addViolation("feeds", "the watch of the namespace did not reach its end; last error: %v", err)
}

func (o *Observers) setLog(space KeySpace, log []Version, cuts []uint64, finalRevision int64) {
	o.recorder.updateHistory(func(history *History) {
		history.Spaces[space].Log = log
		history.Spaces[space].LogCuts = cuts
		history.Spaces[space].FinalRevision = finalRevision
	})
}

func (o *Observers) addSubscription(space KeySpace, subscription *Subscription) {
	o.recorder.updateHistory(func(history *History) {
		history.Spaces[space].Subscriptions = append(history.Spaces[space].Subscriptions, subscription)
	})
}
