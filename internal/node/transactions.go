package node

import (
	"fmt"

	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/twophase"
)

// newTxnCleanup refers to the gateway indirectly, because that is created after the replicas.
func (n *Node) newTxnCleanup() replica.TxnCleanup {
	return replica.TxnCleanup{
		SettleIntent:     func(intent *twophase.Intent, done func()) { n.Gateway.SettleIntent(intent, done) },
		CompleteDecision: func(decision *twophase.Decision, done func()) { n.Gateway.CompleteDecision(decision, done) },
	}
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
