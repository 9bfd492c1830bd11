package tests

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// openNodeChannel returns a gRPC channel to the named node, or to the first node of the named region.
func (c *testCluster) openNodeChannel(name string) *grpc.ClientConn {
	security := insecure.NewCredentials()
	if files := c.GetAdminFiles(); files != (client.TLSFiles{}) {
		security = credentials.NewTLS(loadClientConfig(c.t, files))
	}
	channel, err := grpc.NewClient(c.ListEndpoints(name)[0], grpc.WithTransportCredentials(security), grpc.WithNoProxy())
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = channel.Close() })
	return channel
}

func (c *testCluster) findNodeWithoutReplica(key string) string {
	cells := c.getStatus().Cells
	owner := cells[slices.IndexFunc(cells, func(cell *cutlinev1.CellStatus) bool {
		return client.Between(string(cell.Start), string(cell.End)).Contains(key)
	})]
	return slices.DeleteFunc(c.listNames(), func(name string) bool { return slices.Contains(owner.Replicas, name) })[0]
}

func TestFeedsPassRevisionAboveMessageLimit(t *testing.T) {
	t.Parallel()
	const keyCount = 70
	c := startCluster(t, devcluster.Config{NodesPerRegion: 4})
	ctx := newContext(t, 4*waitTimeout)
	keys := client.Prefix("large/")
	c.runCommand("rule", "set", "large/", "--group-depth", "1").requireExitCode(t, 0)
	value := bytes.Repeat([]byte("v"), cutlinev1.MaxValueBytes)
	txn := new(cutlinev1.TxnRequest)
	var expectedKeys []string
	var startRevision int64
	for index := range keyCount {
		key := fmt.Sprintf("large/%02d", index)
		revision, err := c.client.Put(ctx, key, value)
		requireNoError(t, err)
		startRevision = revision
		expectedKeys = append(expectedKeys, key)
		put := &cutlinev1.TxnPut{Key: []byte(key), KeepValue: true}
		txn.Success = append(txn.Success, &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Put{Put: put}})
	}
	startCut, err := c.client.WaitForCut(ctx, expectedKeys[keyCount-1], startRevision)
	requireNoError(t, err)
	// The last write is below the key at which each page continues the transaction.
	expectedKeys = append(expectedKeys, expectedKeys[0])
	var actualKeys []string
	addChanges := func(changes []client.Change, err error) (isComplete bool) {
		requireNoError(t, err)
		for _, change := range changes {
			requireEqual(t, "whether the value of "+change.Key+" is intact", bytes.Equal(change.Value, value), true)
			actualKeys = append(actualKeys, change.Key)
		}
		if len(actualKeys) < len(expectedKeys) {
			return false
		}
		requireEqual(t, "the keys of the feed", fmt.Sprint(actualKeys), fmt.Sprint(expectedKeys))
		actualKeys = nil
		return true
	}

	reader := c.newClient(c.findNodeWithoutReplica(keys.Start))
	isWritten := false
	for update, err := range reader.Watch(ctx, keys, client.WatchOptions{FromRevision: &startRevision}) {
		if addChanges(update.Changes, err) {
			break
		}
		if !isWritten {
			isWritten = true
			store := cutlinev1.NewStoreClient(c.openNodeChannel(c.listNames()[0]))
			_, err = store.Txn(ctx, txn)
			requireNoError(t, err)
			_, err = c.client.Put(ctx, expectedKeys[0], value)
			requireNoError(t, err)
		}
	}
	for batch, err := range reader.Changes(ctx, keys, client.ChangesOptions{FromCut: &startCut.Number}) {
		if addChanges(batch.Changes, err) {
			break
		}
	}
	// This watch resumes from its token after every seventh update.
	options := client.WatchOptions{FromRevision: &startRevision, Ordered: true, WithPrevious: true}
	for isComplete := false; !isComplete; {
		updateCount := 0
		for update, err := range reader.Watch(ctx, client.Range{}, options) {
			isComplete = addChanges(update.Changes, err)
			options.ResumeToken = update.ResumeToken
			updateCount++
			if isComplete || updateCount == 7 {
				break
			}
		}
	}
}
