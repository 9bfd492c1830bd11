package main

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/muralto/cutline/client"
)

// accountsPerShard keeps a transaction on all accounts within the limit of 32 groups.
const accountsPerShard = 6

func listAccounts() (keys []string) {
	for _, shard := range shards {
		for index := range accountsPerShard {
			keys = append(keys, formatKey(transferSpace.getShardPrefix(shard), index))
		}
	}
	return keys
}

// chooseAccounts returns three distinct accounts. Locks between regions last long, so most transactions use the odd
// accounts of the local shard, and those between regions only even ones.
func (a *Actor) chooseAccounts() (keys []string) {
	choice := a.random.IntN(20)
	for index, key := range listAccounts() {
		isLocal := index/accountsPerShard == slices.Index(regionNames, a.node.region)
		isCandidate := isLocal && (index%2 == 1 || choice == 0)
		if choice == 1 {
			isCandidate = index%2 == 0
		}
		if isCandidate {
			keys = append(keys, key)
		}
	}
	a.random.Shuffle(len(keys), func(left, right int) { keys[left], keys[right] = keys[right], keys[left] })
	return keys[:3]
}

// runTransfer moves an amount, the call ID, between two accounts: with increments, of which one may exceed its
// bound, or with puts on the condition that the rows are those of earlier gets.
func (a *Actor) runTransfer() {
	keys := a.chooseAccounts() // The third account is only read.
	call := &Call{Kind: "transfer", Puts: []Put{{Key: keys[0]}, {Key: keys[1]}}}
	transaction := client.Txn{Then: buildGets(keys)}
	if a.random.IntN(2) == 0 {
		transaction.HomeKey = chooseElement(a.random, keys)
	}
	var balances []int64
	if a.random.IntN(3) == 0 {
		call.Kind = "conditional-transfer"
		for _, put := range call.Puts {
			row, err := a.store.Get(context.Background(), put.Key)
			if err != nil && !errors.Is(err, client.ErrNotFound) {
				return
			}
			balances = append(balances, parseNumber(row.Value))
			transaction.If = append(transaction.If, client.CompareRevision(put.Key, client.Equal, row.Revision))
		}
	}
	a.runCall(call, func(ctx context.Context, call *Call) error {
		for index, delta := range []int64{call.ID, -call.ID} {
			write := client.OpIncrement(keys[index], delta)
			if balances != nil {
				write = client.OpPut(keys[index], strconv.AppendInt(nil, balances[index]+delta, 10))
			} else if a.random.IntN(8) == 0 {
				write = client.OpIncrement(keys[index], delta, client.WithMin(0))
			}
			transaction.Then = append(transaction.Then, write)
		}
		result, err := a.store.Txn(ctx, transaction)
		if err == nil {
			call.Revision = result.Revision
			call.Reads = convertGets(keys, result, result.Revision-1)
		}
		return err
	})
}

// readAccounts reads the current state with a get, a list or a read-only transaction.
func (a *Actor) readAccounts() {
	switch choice := a.random.IntN(200); {
	case choice == 0:
		a.readAtomically(&Call{Kind: "read-all", ReadsAllAccounts: true}, listAccounts())
	case choice < 120:
		a.readAtomically(&Call{Kind: "read-txn"}, a.chooseAccounts())
	case choice < 126:
		a.listRows(a.chooseRange())
	default:
		a.getKey(a.chooseAccounts()[0], &Call{Kind: "get"})
	}
}

func (a *Actor) readAtomically(call *Call, keys []string) {
	a.runCall(call, func(ctx context.Context, call *Call) error {
		result, err := a.store.Txn(ctx, client.Txn{Then: buildGets(keys)})
		if err == nil {
			call.Reads = convertGets(keys, result, result.Revision)
		}
		return err
	})
}

func buildGets(keys []string) (gets []client.Op) {
	for _, key := range keys {
		gets = append(gets, client.OpGet(key))
	}
	return gets
}

// convertGets returns the reads of a transaction that starts with buildGets(keys).
func convertGets(keys []string, result client.TxnResult, revision int64) (reads []Read) {
	for index, key := range keys {
		reads = append(reads, Read{getKeyRange(key), revision, convertClientRows(result.Results[index].Rows), true})
	}
	return reads
}

// readPresentAccounts reads local accounts as of the present time, when their transfers are still open.
func (a *Actor) readPresentAccounts() {
	kind, keys, readRows := "get-as-of-now", getKeyRange(a.chooseAccounts()[0]), a.getAtSnapshot
	if a.random.IntN(2) == 0 {
		kind, readRows = "scan-as-of-now", a.scanAtSnapshot
	}
	a.runCall(&Call{Kind: kind}, func(ctx context.Context, call *Call) error {
		rows, err := readRows(ctx, keys, client.AsOf(call.CallTime))
		if err == nil {
			call.Reads = []Read{{Keys: keys, Revision: call.CallTime, Rows: rows}}
		}
		return err
	})
}
