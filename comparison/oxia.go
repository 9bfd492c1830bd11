package main

import (
	"context"
	"errors"
	"time"

	"github.com/oxia-db/oxia/oxia"
	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/bench"
)

type oxiaDriver struct {
	endpoint    string
	clientCount int
	linger      time.Duration
	batchSize   int
}

func (d *oxiaDriver) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&d.endpoint, "endpoint", "127.0.0.1:6648", "public `HOST:PORT` of any data server")
	flags.IntVar(&d.clientCount, "connections", 4, "number of asynchronous clients")
	flags.DurationVar(&d.linger, "linger", 2*time.Millisecond, "time that a client waits to fill a batch; 0 disables batching")
	flags.IntVar(&d.batchSize, "batch-size", oxia.DefaultMaxRequestsPerBatch, "maximum number of operations in a batch")
}

func (d *oxiaDriver) runBench(ctx context.Context, options bench.Options) (*bench.Result, error) {
	return runWithClients(ctx, options, d.clientCount, func(int) (bench.Connection, error) {
		client, err := oxia.NewAsyncClient(d.endpoint, oxia.WithBatchLinger(d.linger), oxia.WithMaxRequestsPerBatch(d.batchSize))
		if err != nil {
			return nil, err
		}
		// Get and Put block while the shard's previous batch is outstanding, so a single
		// submitting goroutine would let one shard stall all others.
		return &goroutineConnection{blockingClient: oxiaClient{client}}, nil
	})
}

type oxiaClient struct{ oxia.AsyncClient }

// executeOperation ignores the timeout, because the client has none per operation. The
// generator counts a late answer as an error.
func (c oxiaClient) executeOperation(operation *cutlinev1.Operation, _ time.Duration) *cutlinev1.Result {
	if !isGet(operation) {
		response := <-c.Put(string(operation.Key), operation.Value)
		if response.Err != nil {
			return newFailure(response.Err)
		}
		return &cutlinev1.Result{Revision: convertVersion(response.Version)}
	}
	switch response := <-c.Get(string(operation.Key)); {
	case errors.Is(response.Err, oxia.ErrKeyNotFound):
		return new(cutlinev1.Result)
	case response.Err != nil:
		return newFailure(response.Err)
	default:
		return newRowResult(operation.Key, response.Value, convertVersion(response.Version))
	}
}

// convertVersion returns a positive revision; version IDs start at 0.
func convertVersion(version oxia.Version) int64 { return version.VersionId + 1 }
