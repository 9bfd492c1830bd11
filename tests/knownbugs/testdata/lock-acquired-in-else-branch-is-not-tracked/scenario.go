package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/muralto/cutline/client"
)

func runScenario(ctx context.Context, store *client.Client, isControl bool) (hasBug bool) {
	isValidFence := func(id client.LeaseID) bool {
		_, err := store.Put(ctx, "data", nil, client.WithFence(client.FencingToken{Lease: id}))
		if errors.Is(err, client.ErrConditionFailed) {
			return false
		}
		return requireValue(true, err)
	}
	for _, key := range []string{"lock", "lock" + strings.Repeat("\xfe", 4092)} {
		acquireLock := func(id client.LeaseID) {
			put := []client.Op{client.OpPut(key, nil, client.WithLease(id))}
			get := []client.Op{client.OpGet(key)}
			txn := client.Txn{If: []client.Condition{client.KeyExists(key)}, Then: get, Else: put}
			if isControl {
				txn = client.Txn{If: []client.Condition{client.KeyAbsent(key)}, Then: put, Else: get}
			}
			if requireValue(store.Txn(ctx, txn)).Succeeded != isControl {
				panic("the put did not run")
			}
		}
		first := requireValue(store.GrantLease(ctx, time.Minute)).ID
		acquireLock(first)
		requireValue(store.Delete(ctx, key))
		second := requireValue(store.TryAcquireLock(ctx, key, nil, time.Minute)).Lease
		isFirstValid, isSecondValid := isValidFence(first), isValidFence(second)
		fmt.Printf("second holds the lock: valid fences: first=%v second=%v\n", isFirstValid, isSecondValid)
		hasBug = hasBug || isFirstValid || !isSecondValid
		requireValue(store.Delete(ctx, key))
		acquireLock(first)
		requireValue(store.Delete(ctx, key))
		acquireLock(second)
		isFirstValid, isSecondValid = isValidFence(first), isValidFence(second)
		fmt.Printf("second has reacquired it: valid fences: first=%v second=%v\n", isFirstValid, isSecondValid)
		hasBug = hasBug || isFirstValid || !isSecondValid
	}
	return hasBug
}
