package tests

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// startEtcdWatch returns a stream whose watch of key is created.
func startEtcdWatch(
	ctx context.Context, t *testing.T, channel *grpc.ClientConn, key string, startRevision int64,
) etcdpb.Watch_WatchClient {
	t.Helper()
	stream, err := etcdpb.NewWatchClient(channel).Watch(ctx)
	requireNoError(t, err)
	requireNoError(t, stream.Send(&etcdpb.WatchRequest{RequestUnion: &etcdpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdpb.WatchCreateRequest{Key: []byte(key), StartRevision: startRevision},
	}}))
	response, err := stream.Recv()
	requireNoError(t, err)
	requireEqual(t, "whether the watch is created", response.Created && !response.Canceled, true)
	return stream
}

func TestTimesBeforeClusterCreationAreExpired(t *testing.T) {
	t.Parallel()
	earlierTime := time.Now()
	revision := earlierTime.UnixMicro()
	revisionText := fmt.Sprint(revision)
	c := startCluster(t, devcluster.Config{})
	writeRevision := c.runWrite("put", "key", "value")
	for _, arguments := range [][]string{
		{"scan", "", "--as-of", revisionText},
		{"scan", "", "--as-of", revisionText, "--divide", "2"},
		{"get", "key", "--as-of", revisionText},
		{"verify", "--as-of", revisionText},
		{"backup", t.TempDir(), "--as-of", revisionText},
		{"pin", "create", "earlier", "--as-of", revisionText},
		{"cut", "find", earlierTime.Format(time.RFC3339Nano)},
		{"cut", "wait", "key", revisionText},
		{"watch", "", "--from-revision", revisionText},
	} {
		c.runCommand(arguments...).requireExitCode(t, 7)
	}

	ctx := newContext(t, waitTimeout)
	channel := c.openNodeChannel("r00")
	historyRequest := &cutlinev1.HistoryRequest{Key: []byte("key"), AfterRevision: revision}
	versions, err := cutlinev1.NewFeedClient(channel).History(ctx, historyRequest)
	requireNoError(t, err)
	_, err = versions.Recv()
	requireEqual(t, "the code of History", cutlinev1.FindError(err).GetCode(), cutlinev1.ErrorCode_ERROR_CODE_EXPIRED)

	// A watch from the first write names no time, and stays valid.
	watch := c.startStream(c.listClientArguments(), "watch", "", "--from-revision", "0")
	requireEqual(t, "the change count from revision 0", len(selectChanges(watch.readThroughRevision(writeRevision))), 1)
	c.runCommand("get", "key", "--as-of", fmt.Sprint(writeRevision-1)).requireExitCode(t, 3)
}

func (c *testCluster) runCommandInRegion(region string, arguments ...string) commandResult {
	c.t.Helper()
	return runBinary(c.t, slices.Concat(c.listClientArguments(region), arguments)...)
}

func TestStaleLatestCutIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 3})
	oldCut, err := c.newClient("r02").WaitForCut(t.Context(), "r02/key", c.runWrite("put", "r02/key", "old"))
	requireNoError(t, err)
	requireNoError(t, c.Partition("r02"))
	revision, err := c.newClient("r02").Put(t.Context(), "r02/key", []byte("new"))
	requireNoError(t, err)

	// Region r02 receives no further cut. Region r00 receives cuts in which the cells of r02 lag.
	for _, region := range []string{"r02", "r00"} {
		checkRefusal := func(arguments ...string) error {
			result := c.runCommandInRegion(region, append(arguments, "--timeout", "2s")...)
			if result.exitCode != 5 || !strings.Contains(result.stderr, "--as-of or --cut") {
				return fmt.Errorf("expected the refusal of a stale cut in region %s: %v", region, result)
			}
			return nil
		}
		waitUntil(t, "a scan is refused", func() error { return checkRefusal("scan", "r02/") })
		requireNoError(t, checkRefusal("scan", "", "--divide", "2"))
		requireNoError(t, checkRefusal("backup", t.TempDir()))
		requireNoError(t, checkRefusal("verify"))
		requireNoError(t, checkRefusal("changes", "r02/"))
		store := cutlinev1.NewStoreClient(c.openNodeChannel(region))
		_, err = store.CreatePin(t.Context(), &cutlinev1.CreatePinRequest{Name: "stale"})
		requireEqual(t, "whether CreatePin names a stale cut", strings.Contains(fmt.Sprint(err), "is stale"), true)
	}

	requireValue := func(region, expected string, snapshotFlags ...string) {
		t.Helper()
		row := c.runCommandInRegion(region, append([]string{"scan", "r02/"}, snapshotFlags...)...).parseObject(t)
		requireEqual(t, "the value", getField[string](t, row, "value"), expected)
	}
	requireValue("r02", "old", "--cut", fmt.Sprint(oldCut.Number))
	requireValue("r02", "new", "--as-of", fmt.Sprint(revision))
	c.runCommandInRegion("r00", "scan", "r00/").requireExitCode(t, 0)
	requireNoError(t, c.Heal())
	requireValue("r02", "new", "--timeout", waitTimeout.String())
}

func TestFeedsOfIsolatedNodeEnd(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 3})
	ctx := newContext(t, waitTimeout)
	channel := c.openNodeChannel("r02")
	leaderContext := metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
	c.runCommand("namespace", "create", "local", "--region", "r02").requireExitCode(t, 0)
	localContext := metadata.AppendToOutgoingContext(leaderContext, cutlinev1.NamespaceHeader, "local")
	_, err := etcdpb.NewKVClient(channel).Put(localContext, &etcdpb.PutRequest{Key: []byte("other")})
	requireNoError(t, err)
	localWatch := startEtcdWatch(localContext, t, channel, "r02/key", 0)
	leaderWatch := startEtcdWatch(leaderContext, t, channel, "r00/key", 0)
	plainWatch := startEtcdWatch(ctx, t, channel, "r00/key", 0)
	feeds := cutlinev1.NewFeedClient(channel)
	changes, err := feeds.Changes(ctx, &cutlinev1.ChangesRequest{FromCut: new(uint64)})
	requireNoError(t, err)
	watches, err := feeds.Watch(ctx)
	requireNoError(t, err)
	const remoteID, orderedID, unorderedID = 1, 2, 3
	requireNoError(t, watches.Send(&cutlinev1.WatchRequest{Start: []*cutlinev1.StartWatch{
		{Id: remoteID, Range: &cutlinev1.KeyRange{Prefix: []byte("r00/")}},
		{Id: orderedID, Ordered: true},
		{Id: unorderedID},
	}}))
	requireNoError(t, c.Partition("r02"))

	// The unordered watch of all keys outlasts the other two, because its local cells make progress.
	endCodes := map[uint64]cutlinev1.ErrorCode{}
	partitionedAt, lastUpdates := time.Now(), map[uint64]string{}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the last update of each watch, with its time since the partition: %v", lastUpdates)
		}
	})
	for isDelivered := false; !isDelivered; {
		response, err := watches.Recv()
		requireNoError(t, err)
		for _, update := range response.Updates {
			lastUpdates[update.Id] = fmt.Sprintf("%v {%v}", time.Since(partitionedAt), update)
			isDelivered = isDelivered || len(update.Changes) > 0 && len(update.Lagging) > 0
			if update.Error == nil {
				continue
			}
			requireEqual(t, "whether the unordered watch has ended", update.Id == unorderedID, false)
			endCodes[update.Id] = update.Error.Code
			if len(endCodes) == 2 {
				c.runCommandInRegion("r02", "put", "r02/key", "value").requireExitCode(t, 0)
			}
		}
	}
	for _, id := range []uint64{remoteID, orderedID} {
		requireEqual(t, fmt.Sprint("the code of watch ", id), endCodes[id], cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
	}
	for err == nil {
		_, err = changes.Recv()
	}
	requireEqual(t, "the code of the change feed", status.Code(err), codes.Unavailable)
	_, err = leaderWatch.Recv()
	requireEqual(t, "the error of the watch that requires a leader", rpctypes.Error(err), rpctypes.ErrNoLeader)
	_, err = plainWatch.Recv()
	requireEqual(t, "the code of the plain etcd watch", status.Code(err), codes.Unavailable)
	_, err = etcdpb.NewKVClient(channel).Put(localContext, &etcdpb.PutRequest{Key: []byte("r02/key")})
	requireNoError(t, err)
	response, err := localWatch.Recv()
	requireNoError(t, err)
	requireEqual(t, "the event count of the local watch", len(response.Events), 1)
}

func TestBlockedWatchStaysLaggingUntilItIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 2})
	requireNoError(t, c.Partition("r01"))
	ctx := newContext(t, waitTimeout)
	isLagging := false
	for update, err := range c.newClient("r01").Watch(ctx, client.Prefix("r00/"), client.WatchOptions{}) {
		if err != nil {
			requireNoError(t, ctx.Err())
			requireEqual(t, "whether the watch is refused", errors.Is(err, client.ErrRefused), true)
			break
		}
		if isLagging && len(update.Lagging) == 0 {
			t.Fatalf("update %+v has no lagging range, although the partition continues", update)
		}
		isLagging = len(update.Lagging) > 0
	}
	requireEqual(t, "whether the watch was lagging", isLagging, true)
}
