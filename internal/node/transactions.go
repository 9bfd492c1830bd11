package node

import (
	"fmt"
	"math"

	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/twophase"
)

// newTxnCleanup refers to the gateway indirectly, because that is created after the replicas.
func (n *Node) newTxnCleanup() replica.TxnCleanup {
	return replica.TxnCleanup{
		SettleIntent:     n.settleIntent,
		CompleteDecision: func(decision *twophase.Decision, done func()) { n.Gateway.CompleteDecision(decision, done) },
	}
}

func (n *Node) settleIntent(intent *twophase.Intent, done func()) {
	if !intent.IsNamespaceWrite() {
		n.Gateway.SettleIntent(intent, done)
		return
	}
	// startDueSteps omits a namespace that is discontinued, is being deleted or has no record. Its quota may be unknown.
	n.controlLoop.Post(func() {
		_, id, _ := keyspace.ParseNamespacePrefix(intent.Key)
		n.startNamespaceSteps(id, namespace.Target{Prefix: intent.Key, QuotaBytes: math.MaxInt64})
		done()
	})
}

// describeTxnsInDoubt names no key, because a status is visible without a grant for it.
func (n *Node) describeTxnsInDoubt() string {
	summary := n.Replicas.SummarizeInDoubt()
	if summary.IntentCount == 0 {
		return ""
	}
	cluster := n.GetDirectory()
	home := &cluster.Cells[cluster.FindCellIndex(summary.Oldest.HomeKey)]
	return fmt.Sprintf("has %d transactions in doubt for more than %v, whose keys can be neither read nor written; "+
		"the home of the oldest is cell %d in region %s", summary.IntentCount, replica.InDoubtAge, home.ID, home.Region)
}
