package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/muralto/cutline/client"
)

func runScenario(ctx context.Context, store *client.Client, isControl bool) (hasBug bool) {
	failedCount, fencedCount := 0, 0
	for index := range 100 {
		key := fmt.Sprintf("lock/%d", index)
		holder := requireValue(store.GrantLease(ctx, time.Minute)).ID
		contender := requireValue(store.GrantLease(ctx, time.Minute)).ID
		requireValue(store.Put(ctx, key, nil, client.IfAbsent(), client.WithLease(holder)))
		revision := requireValue(store.Get(ctx, key)).Revision
		swapValue := func(value string, id client.LeaseID) error {
			_, err := store.Put(ctx, key, []byte(value), client.IfRevision(revision), client.WithLease(id))
			if !errors.Is(err, client.ErrConditionFailed) {
				requireValue(0, err)
			}
			return err
		}
		takeover := make(chan error, 1)
		if !isControl {
			go func() { takeover <- swapValue("contender", contender) }()
			time.Sleep(time.Duration(index) * 20 * time.Microsecond)
		}
		updateErr := swapValue("holder", holder)
		if isControl {
			takeover <- swapValue("contender", contender)
		}
		if takeoverErr := <-takeover; takeoverErr == nil || updateErr != nil {
			continue
		}
		failedCount++
		if string(requireValue(store.Get(ctx, key)).Value) != "holder" {
			panic("the holder does not have the key")
		}
		_, err := store.Put(ctx, "data", nil, client.WithFence(client.FencingToken{Lease: holder}))
		if errors.Is(err, client.ErrConditionFailed) {
			fencedCount++
		} else {
			requireValue(0, err)
		}
	}
	fmt.Printf("%d takeovers failed with ErrConditionFailed; %d of them fenced the holder, which still has the key\n", failedCount, fencedCount)
	return fencedCount > 0
}
