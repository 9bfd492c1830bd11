package node

import (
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
