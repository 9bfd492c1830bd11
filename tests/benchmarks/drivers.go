package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os/exec"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const listLimit = 20

// operation names a call of the API.
type operation string

const (
	operationPut         operation = "put"
	operationPutIfAbsent operation = "put-if-absent"
	operationDelete      operation = "delete"
	operationIncrement   operation = "increment"
	operationGet         operation = "get"
	operationGetAtCut    operation = "get-at-cut"
	operationList        operation = "list"
	operationScan        operation = "scan"
	operationDigest      operation = "digest"
	operationFindCut     operation = "find-cut"
	// operationPin creates a pin and deletes it.
	operationPin operation = "pin"
)

var errUnsupported = errors.New("the driver has no such operation")

// request is one call. key is a prefix for a list, a scan and a digest, and the name of a pin.
type request struct {
	operation operation
	key       string
	value     []byte
	cut       uint64
}

// driver executes a request through one interface of the product.
type driver func(ctx context.Context, r request) error

func newClientDriver(store *client.Client) driver {
	return func(ctx context.Context, r request) (err error) {
		switch r.operation {
		case operationPut:
			_, err = store.Put(ctx, r.key, r.value)
		case operationPutIfAbsent:
			_, err = store.Put(ctx, r.key, r.value, client.IfAbsent())
		case operationDelete:
			_, err = store.Delete(ctx, r.key)
		case operationIncrement:
			_, _, err = store.Increment(ctx, r.key, 1)
		case operationGet:
			_, err = store.Get(ctx, r.key)
		case operationGetAtCut:
			_, err = store.Get(ctx, r.key, client.AtSnapshot(client.AtCut(r.cut)))
		case operationList:
			err = drainRows(store.List(ctx, client.Prefix(r.key), listLimit))
		case operationScan:
			err = drainRows(store.Scan(ctx, client.Prefix(r.key), client.AtCut(r.cut)))
		case operationDigest:
			_, err = store.Digest(ctx, client.Prefix(r.key), client.AtCut(r.cut))
		case operationFindCut:
			_, err = store.GetCut(ctx, r.cut)
		case operationPin:
			if _, err = store.CreatePin(ctx, r.key, client.AtCut(r.cut), 0); err == nil {
				err = store.DeletePin(ctx, r.key)
			}
		}
		return err
	}
}

func drainRows(rows iter.Seq2[client.Row, error]) error {
	for _, err := range rows {
		if err != nil {
			return err
		}
	}
	return nil
}

func newGRPCDriver(store cutlinev1.StoreClient) driver {
	return func(ctx context.Context, r request) (err error) {
		key, snapshot := []byte(r.key), &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: r.cut}}
		keys := &cutlinev1.KeyRange{Prefix: key}
		switch r.operation {
		case operationPut:
			_, err = store.Put(ctx, &cutlinev1.PutRequest{Key: key, Value: r.value})
		case operationPutIfAbsent:
			_, err = store.Put(ctx, &cutlinev1.PutRequest{Key: key, Value: r.value, IfRevision: new(int64)})
		case operationDelete:
			_, err = store.Delete(ctx, &cutlinev1.DeleteRequest{Key: key})
		case operationIncrement:
			_, err = store.Increment(ctx, &cutlinev1.IncrementRequest{Key: key, Delta: 1})
		case operationGet:
			_, err = store.Get(ctx, &cutlinev1.GetRequest{Key: key})
		case operationGetAtCut:
			_, err = store.Get(ctx, &cutlinev1.GetRequest{Key: key, Snapshot: snapshot})
		case operationList:
			// Large rows need several pages.
			page, end := &cutlinev1.ListResponse{NextKey: key}, []byte(client.Prefix(r.key).End)
			for rowCount := 0; rowCount < listLimit && len(page.GetNextKey()) > 0; rowCount += len(page.GetRows()) {
				page, err = store.List(ctx, &cutlinev1.ListRequest{Range: &cutlinev1.KeyRange{Start: page.NextKey, End: end}, Limit: uint32(listLimit - rowCount)})
			}
		case operationScan:
			err = drainStream(store.Scan(ctx, &cutlinev1.ScanRequest{Range: keys, Snapshot: snapshot}))
		case operationDigest:
			err = drainStream(store.Digest(ctx, &cutlinev1.ScanRequest{Range: keys, Snapshot: snapshot}))
		case operationFindCut:
			_, err = store.GetCut(ctx, &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Number{Number: r.cut}})
		case operationPin:
			if _, err = store.CreatePin(ctx, &cutlinev1.CreatePinRequest{Name: r.key, Snapshot: snapshot}); err == nil {
				_, err = store.DeletePin(ctx, &cutlinev1.DeletePinRequest{Name: r.key})
			}
		}
		return err
	}
}

// retryOverloads repeats a request that a node sheds, as the Go client does by itself.
func retryOverloads(execute driver) driver {
	return func(ctx context.Context, r request) error {
		for {
			err := execute(ctx, r)
			if status.Code(err) != codes.ResourceExhausted || !sleepUntil(ctx, time.Now().Add(pollInterval)) {
				return err
			}
		}
	}
}

func drainStream[Response any](stream grpc.ServerStreamingClient[Response], err error) error {
	for err == nil {
		_, err = stream.Recv()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// newCLIDriver starts one process for each request. The CLI digests only whole cells.
func newCLIDriver(binaryPath, endpoint string) driver {
	return func(ctx context.Context, r request) error {
		cut := strconv.FormatUint(r.cut, 10)
		commands, isSupported := map[operation][][]string{
			operationPut:         {{"put", r.key, "--value-file", "-"}},
			operationPutIfAbsent: {{"put", r.key, "--value-file", "-", "--if-absent"}},
			operationDelete:      {{"delete", r.key}},
			operationIncrement:   {{"increment", r.key}},
			operationGet:         {{"get", r.key}},
			operationGetAtCut:    {{"get", r.key, "--cut", cut}},
			operationList:        {{"list", r.key, "--limit", strconv.Itoa(listLimit)}},
			operationScan:        {{"scan", r.key, "--cut", cut}},
			operationFindCut:     {{"cut", "show", cut}},
			operationPin:         {{"pin", "create", r.key, "--cut", cut}, {"pin", "delete", r.key}},
		}[r.operation]
		if !isSupported {
			return errUnsupported
		}
		for _, arguments := range commands {
			var errorOutput bytes.Buffer
			command := exec.CommandContext(ctx, binaryPath, append(arguments, "--endpoints", endpoint)...)
			command.Stdin, command.Stderr = bytes.NewReader(r.value), &errorOutput
			if err := command.Run(); err != nil {
				return fmt.Errorf("%w: %s", err, &errorOutput)
			}
		}
		return nil
	}
}
