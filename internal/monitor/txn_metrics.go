package monitor

func collectTransactions(metrics sink, running *Running) {
	addGauge(metrics, "transactions_in_doubt",
		"Parts of transactions, in the cells that this node leads, whose home has given no verdict for 3 s.",
		running.Replicas.SummarizeInDoubt().IntentCount)
	addGauge(metrics, "transaction_state_bytes", "Memory of the locks and decisions of transactions across key groups.",
		running.Replicas.GetCommitStateBytes())
}
