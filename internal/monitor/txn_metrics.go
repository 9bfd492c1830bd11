package monitor

func collectTransactions(metrics sink, running *Running) {
	addGauge(metrics, "transactions_in_doubt",
		"Parts of transactions, in the cells that this node leads, whose home has given no verdict for 3 s.",
		running.Replicas.SummarizeInDoubt().IntentCount)
}
