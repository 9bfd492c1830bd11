package checker

import (
	"math/rand/v2"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A Ledger is exhausted at either limit, which bounds the search for an order of each of its keys.
const (
	maxLedgerRequestCount = 200
	// maxLedgerOpenCount bounds the requests in flight plus the writes with an unknown outcome.
	maxLedgerOpenCount = 7
)

// Ledger is a set of counters in different key groups. Only transfers write them, so their sum is always 0.
// Each account has a register, which transfers and single requests write.
type Ledger struct {
	// Accounts is sorted.
	Accounts []ByteString `json:"accounts"`

	requestCount, openCount int
	lastRevision            int64
}

// AddLedger returns a new ledger with an account under each of at least two prefixes. They must be unused, and be
// declared for transactions across cells.
func (h *History) AddLedger(prefixes []string) *Ledger {
	ledger := new(Ledger)
	for _, prefix := range prefixes {
		ledger.Accounts = append(ledger.Accounts, ByteString(prefix+"account"))
	}
	slices.Sort(ledger.Accounts)
	h.Ledgers = append(h.Ledgers, ledger)
	return ledger
}

// IsExhausted reports whether further requests need a new ledger. l may be nil.
func (l *Ledger) IsExhausted() bool {
	return l == nil || l.requestCount >= maxLedgerRequestCount || l.openCount >= maxLedgerOpenCount
}

// GetLastRevision returns the revision of the last acknowledged transfer, or 0.
func (l *Ledger) GetLastRevision() int64 { return l.lastRevision }

func (l *Ledger) getRegister(index int) []byte { return []byte(l.Accounts[index] + "-register") }

// NewRequest returns a transfer, an audit, which reads all accounts in one transaction, or a request on one key. The
// caller must pass its record to FinishRequest. Each call of newValue must return another value.
func (l *Ledger) NewRequest(random *rand.Rand, newValue func() []byte) *cutlinev1.Operation {
	l.requestCount++
	l.openCount++
	index := random.IntN(len(l.Accounts))
	switch percentile := random.IntN(100); {
	case percentile < 20:
		return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(l.Accounts[index])}
	case percentile < 25:
		return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: l.getRegister(index)}
	case percentile < 33:
		return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: l.getRegister(index), Value: newValue()}
	case percentile < 48:
		audit := new(cutlinev1.TxnRequest)
		for _, index := range random.Perm(len(l.Accounts)) {
			read := &cutlinev1.TxnRead{Key: []byte(l.Accounts[index])}
			audit.Success = append(audit.Success, &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Read{Read: read}})
		}
		return buildValidTxn(audit)
	default:
		return buildValidTxn(l.newTransfer(random, newValue()))
	}
}

// newTransfer returns a transaction that moves an amount among two or three accounts, and puts value, which identifies it.
func (l *Ledger) newTransfer(random *rand.Rand, value []byte) *cutlinev1.TxnRequest {
	registers := random.Perm(len(l.Accounts))
	put := &cutlinev1.TxnPut{Key: l.getRegister(registers[0]), Value: value}
	txn := &cutlinev1.TxnRequest{Success: []*cutlinev1.TxnOperation{{Kind: &cutlinev1.TxnOperation_Put{Put: put}}}}
	if random.IntN(5) == 0 {
		deletion := &cutlinev1.TxnOperation_Delete{Delete: &cutlinev1.TxnDelete{Key: l.getRegister(registers[1])}}
		txn.Success = append(txn.Success, &cutlinev1.TxnOperation{Kind: deletion})
	}
	var increments []*cutlinev1.TxnIncrement
	for _, index := range random.Perm(len(l.Accounts))[:min(2+random.IntN(2), len(l.Accounts))] {
		increment := &cutlinev1.TxnIncrement{Key: []byte(l.Accounts[index])}
		if len(increments) > 0 {
			// Random amounts make each balance identify the transfers that it includes.
			increment.Delta = random.Int64N(1<<41) - 1<<40
			increments[0].Delta -= increment.Delta
		}
		increments = append(increments, increment)
		txn.Success = append(txn.Success, &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Increment{Increment: increment}})
	}
	if percentile := random.IntN(100); percentile < 15 {
		increments[random.IntN(len(increments))].Min = new(int64(0))
	} else if percentile < 30 {
		txn.Conditions = []*cutlinev1.TxnCondition{{Key: put.Key, Target: &cutlinev1.TxnCondition_Revision{Revision: l.lastRevision}}}
	}
	return txn
}

// FinishRequest follows the end of a request from NewRequest.
func (l *Ledger) FinishRequest(record *Operation) {
	if record.Outcome != OutcomeUnknown || record.Kind == KindGet || record.Kind == KindAudit {
		l.openCount--
	}
	if record.Outcome == OutcomeOK && record.Kind == KindTransfer {
		l.lastRevision = record.Revision
	}
}

// AddTransferMinimumCounts also requires count successful transfers and audits.
func AddTransferMinimumCounts(minimumCounts map[string]int, count int) map[string]int {
	minimumCounts["transfer/ok"] = count
	minimumCounts["audit/ok"] = count
	return minimumCounts
}
