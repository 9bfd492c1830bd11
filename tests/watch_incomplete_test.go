package tests

import (
	"fmt"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestWatchMarksPartsOfLargeTransaction(t *testing.T) {
	t.Parallel()
	const keyCount = 20
	c := startCluster(t, devcluster.Config{})
	ctx := newContext(t, 2*waitTimeout)
	c.runCommand("rule", "set", "large/", "--group-depth", "1").requireExitCode(t, 0)
	txn := new(cutlinev1.TxnRequest)
	for index := range keyCount {
		key := fmt.Sprintf("large/%02d", index)
		_, err := c.client.Put(ctx, key, make([]byte, cutlinev1.MaxValueBytes))
		requireNoError(t, err)
		put := &cutlinev1.TxnPut{Key: []byte(key), KeepValue: true}
		txn.Success = append(txn.Success, &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Put{Put: put}})
	}
	startRevision := c.client.GetHighestRevision()
	_, err := cutlinev1.NewStoreClient(c.openNodeChannel(c.listNames()[0])).Txn(ctx, txn)
	requireNoError(t, err)

	for _, resumesAfterChanges := range []bool{false, true} {
		options := client.WatchOptions{FromRevision: &startRevision}
		changeCount := 0
		for isComplete := false; !isComplete; {
			for update, err := range c.client.Watch(ctx, client.Range{}, options) {
				requireNoError(t, err)
				changeCount += len(update.Changes)
				options.ResumeToken = update.ResumeToken
				isComplete = changeCount > 0 && !update.Incomplete
				if isComplete || resumesAfterChanges && len(update.Changes) > 0 {
					break
				}
			}
		}
		if changeCount != keyCount {
			t.Errorf("an update is complete after %d of %d writes (resumed: %v)", changeCount, keyCount, resumesAfterChanges)
		}
	}
}
