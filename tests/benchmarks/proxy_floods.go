package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// proxyFlood is callCount simultaneous calls that each move at least one value of 1 MiB.
type proxyFlood struct {
	name      string
	callCount int
	runCall   func(ctx context.Context, index int) error
}

const floodKeyCount = 32

func formatFloodKey(index int) []byte { return fmt.Appendf(nil, "flood/%02d", index%floodKeyCount) }

func (b *proxyBenchmark) listFloods() []proxyFlood {
	store, value := cutlinev1.NewStoreClient(b.connection), make([]byte, cutlinev1.MaxValueBytes)
	put := func(ctx context.Context, index int) error {
		_, err := store.Put(ctx, &cutlinev1.PutRequest{Key: formatFloodKey(index), Value: value})
		return err
	}
	// watch reads the first change of each of watchCount watches on one stream, after delay.
	watch := func(ctx context.Context, watchCount int, delay time.Duration) error {
		stream, err := cutlinev1.NewFeedClient(b.connection).Watch(ctx)
		if err != nil {
			return err
		}
		request, key := new(cutlinev1.WatchRequest), &cutlinev1.KeyRange{Prefix: []byte("watched")}
		for id := range uint64(watchCount) {
			request.Start = append(request.Start, &cutlinev1.StartWatch{Id: id, Range: key, FromRevision: &b.watchedRevision})
		}
		err = stream.Send(request)
		sleepUntil(ctx, time.Now().Add(delay))
		for changeCount := 0; err == nil && changeCount < watchCount; {
			var response *cutlinev1.WatchResponse
			response, err = stream.Recv()
			for _, update := range response.GetUpdates() {
				if changeCount += len(update.Changes); update.Error != nil {
					return update.Error
				}
			}
		}
		return err
	}
	return []proxyFlood{
		{"first_puts", floodKeyCount, put},
		{"puts", 500, put},
		{"gets", 2000, func(ctx context.Context, index int) error {
			_, err := store.Get(ctx, &cutlinev1.GetRequest{Key: formatFloodKey(index)})
			return err
		}},
		{"slow_scans", 200, func(ctx context.Context, _ int) error {
			stream, err := store.Scan(ctx, &cutlinev1.ScanRequest{Range: &cutlinev1.KeyRange{Prefix: []byte("flood/")}})
			for delay := 3 * time.Second; err == nil; delay = 0 {
				if _, err = stream.Recv(); err == nil {
					sleepUntil(ctx, time.Now().Add(delay))
				}
			}
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		}},
		{"watch_streams", 1000, func(ctx context.Context, _ int) error { return watch(ctx, 1, 0) }},
		{"slow_stream_of_1000_watches", 1, func(ctx context.Context, _ int) error { return watch(ctx, 1000, 3*time.Second) }},
	}
}

// measureFloods returns the highest resident size of the proxy under any flood. A call may only succeed or be refused.
func (b *proxyBenchmark) measureFloods(ctx context.Context) (string, error) {
	revision, err := b.client.Put(ctx, "watched", make([]byte, cutlinev1.MaxValueBytes))
	if err != nil {
		return "", err
	}
	b.watchedRevision = revision - 1
	var highestMiB float64
	for _, flood := range b.listFloods() {
		errs, refusalTimes := make([]error, flood.callCount), make([]time.Duration, flood.callCount)
		startTime := time.Now()
		var calls sync.WaitGroup
		for index := range flood.callCount {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, time.Minute)
				defer cancel()
				if errs[index] = flood.runCall(ctx, index); cutlinev1.FindError(errs[index]).GetCode().IsRefusal() {
					errs[index], refusalTimes[index] = nil, time.Since(startTime)
				}
			})
		}
		running, finish := context.WithCancel(ctx)
		go func() {
			calls.Wait()
			finish()
		}()
		var peakMiB float64
		for sleepUntil(running, time.Now().Add(10*time.Millisecond)) {
			_, residentMiB, _ := b.readProxyUsage() // The calls fail if the proxy has ended.
			peakMiB = max(peakMiB, residentMiB)
		}
		calls.Wait()
		if err := cmp.Or(errs...); err != nil {
			return "", fmt.Errorf("%s: %w", flood.name, err)
		}
		refusalTimes = slices.DeleteFunc(refusalTimes, func(duration time.Duration) bool { return duration == 0 })
		fmt.Printf("flood %s calls=%d refused=%d last_refusal=%v duration=%v peak_resident_mib=%.0f\n",
			flood.name, flood.callCount, len(refusalTimes), slices.Max(append(refusalTimes, 0)), time.Since(startTime), peakMiB)
		highestMiB = max(highestMiB, peakMiB)
		sleepUntil(ctx, time.Now().Add(8*time.Second))
	}
	return fmt.Sprintf("flood_resident_mib=%.0f", highestMiB), nil
}
