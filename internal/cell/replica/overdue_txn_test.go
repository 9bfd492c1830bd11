package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
)

func TestExcessOfOverdueTxnRefusesNoProposedRetry(t *testing.T) {
	f := newFixture(t)
	f.commitWrite(f.newPut("key", strings.Repeat("v", 300<<10)))
	f.writeCheckpoint()
	txn, err := client.Txn{Then: []client.Op{client.OpGet("key"), client.OpPut("key", []byte("txn"))}}.BuildOperation()
	f.requireSuccess(err)
	identified := f.newPut("key", "")
	txn.RequestId = identified.RequestId
	txn.Deadline = identified.Deadline
	first := f.submitOperations(txn)
	f.submitOperations(f.newPut("key", "small"))
	f.advanceTime(time.Second)
	retry := f.submitOperations(txn)
	f.advanceTime(proposalTimeout - time.Second)
	f.checkCodes(outcomeUnknown, first...)
	f.applyEntries()
	get := f.submitOperations(newGet("key"))
	f.finishConfirmations(nil)
	f.runTasks()
	if retry[0].result.GetError().GetCode().IsRefusal() && string(get[0].result.Row.Value) == "txn" {
		t.Fatalf("the retry was refused with {%v}, but its command took effect", retry[0].result)
	}
}
