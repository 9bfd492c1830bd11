package tests

import (
	"fmt"
	"testing"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestRestoreOfClusterSettingsSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	const tenantCount = 10
	source, target := startCluster(t, devcluster.Config{}), startRestoreTarget(t, devcluster.Config{})
	for index := range tenantCount {
		source.runCommand("rule", "set", fmt.Sprintf("tenant%d/", index), "--group-depth", "1").requireExitCode(t, 0)
	}
	source.runCommand("pin", "schedule", "create", "billing", "--every", "month", "--ttl", "2160h").requireExitCode(t, 0)
	values := buildNumberedValues(2000)
	source.writeValues(values)
	directory := source.createBackup()

	results := make(chan commandResult, 1)
	go func() { results <- target.runCommand("restore", directory, "--rate", "100", "--timeout", "3s") }()
	// The rules are the first step after the start of the attempt.
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); {
		if restore, _ := target.client.GetRestore(t.Context()); restore.GetBackup() != "" {
			break
		}
	}
	time.Sleep(50 * time.Millisecond)
	target.killNodes(target.listNames()...)
	(<-results).requireMessage(t, 6, "--resume")
	target.restartNodes(target.listNames()...)
	_, err := bulk.Restore(newContext(t, resumeTimeout), target.client, directory, bulk.RestoreOptions{Resume: true})
	requireNoError(t, err)
	target.requireValues(values)
	for index := range tenantCount {
		requireEqual(t, "the group depth", target.getEffectiveRule(fmt.Sprintf("tenant%d/", index)).GroupDepth, 1)
	}
	requireEqual(t, "the schedule count", len(target.runCommand("pin", "schedule", "list").parseLines(t)), 1)
}

func TestRestoreWithRefusedKeyGroupWritesNoRow(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
	source.runCommand("rule", "set", "vm/", "--group-depth", "1").requireExitCode(t, 0)
	source.runWrite("put", "vm/1/host", "a")
	target.runCommand("cell", "split", "vm/1/m").requireExitCode(t, 0)
	target.runCommand("restore", source.createBackup("--prefix", "vm/")).requireMessage(t, 2, `rule of prefix "vm/"`)
	target.requireValues(nil)
}

func TestRestoredClusterRefusesTokensAndEtcdRevisionsOfSource(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, devcluster.Config{}), startRestoreTarget(t, devcluster.Config{})
	ctx := newContext(t, waitTimeout)
	put := &etcdpb.PutRequest{Key: []byte("key")}
	writeRevisionAndLock := func(key string) (int64, client.FencingToken) {
		response, err := etcdpb.NewKVClient(source.openNodeChannel("r00")).Put(ctx, put)
		requireNoError(t, err)
		lock, err := source.client.AcquireLock(ctx, key, nil, time.Hour)
		requireNoError(t, err)
		return response.Header.Revision, lock.Token
	}
	keptRevision, keptToken := writeRevisionAndLock("lock/kept")
	directory := source.createBackup()
	lostRevision, lostToken := writeRevisionAndLock("lock/lost")
	target.runCommand("restore", directory).requireExitCode(t, 0)
	target.runCommand("get", "lock/kept").requireExitCode(t, 0)

	for _, token := range []client.FencingToken{keptToken, lostToken} {
		_, err := target.client.Put(ctx, "guarded", nil, client.WithFence(token))
		requireErrorClass(t, "a write with a token of the source", err, client.ErrConditionFailed)
	}
	channel := target.openNodeChannel("r00")
	for _, revision := range []int64{keptRevision, lostRevision, lostRevision + 1} {
		_, err := etcdpb.NewKVClient(channel).Range(ctx, &etcdpb.RangeRequest{Key: put.Key, Revision: revision})
		requireEqual(t, "the error of a Range at a revision of the source", rpctypes.Error(err), rpctypes.ErrCompacted)
		watch, err := etcdpb.NewWatchClient(channel).Watch(ctx)
		requireNoError(t, err)
		requireNoError(t, watch.Send(&etcdpb.WatchRequest{RequestUnion: &etcdpb.WatchRequest_CreateRequest{
			CreateRequest: &etcdpb.WatchCreateRequest{Key: put.Key, StartRevision: revision},
		}}))
		response, err := watch.Recv()
		if err == nil && !response.Canceled {
			response, err = watch.Recv()
		}
		requireNoError(t, err)
		requireEqual(t, "whether the watch is compacted", response.Canceled && response.CompactRevision > revision, true)
	}
}
