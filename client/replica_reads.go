package client

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A scan, a digest or a change feed starts on the gateway, the node to which the Client is connected. If the
// gateway relays pages and the read proves to be large, the rest comes from nodes that have the replicas.
// Locations are only hints: any node answers a read of a cut or a time exactly, or fails.
const (
	// A read is large once it has returned this much and has not ended.
	minLargeScanBytes       = 512 << 10
	minLargeDigestRowCount  = 16 << 10
	minLargeFeedChangeCount = 4 << 10
	// replicaTimeout is how long a node with a replica may take for a page before the gateway takes over.
	replicaTimeout = 2 * time.Second
)

// readPart is a range of a large read, and its source.
type readPart struct {
	keys Range
	// address is empty for the gateway.
	address, clusterID string
}

// fetchLocations returns nil if the gateway does not answer within replicaTimeout.
func (c *Client) fetchLocations(ctx context.Context, keys Range, replicaName string) *cutlinev1.LocateCellsResponse {
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	request := &cutlinev1.LocateCellsRequest{Range: keys.buildMessage(), Replica: replicaName}
	response, _ := callUnary[cutlinev1.LocateCellsResponse](ctx, c, cutlinev1.Bulk_LocateCells_FullMethodName, request)
	return response
}

// locateParts yields parts that cover keys, in key order. It selects each source only when the part is
// needed, so that a node that has failed is not selected again.
func (c *Client) locateParts(ctx context.Context, keys Range, replicaName string) iter.Seq[readPart] {
	return func(yield func(readPart) bool) {
		// Without a response, the gateway reads all keys.
		response := c.fetchLocations(ctx, keys, replicaName)
		// unread starts with the cells that are left to the gateway, which reads adjacent ones in one stream.
		unread := keys
		cell := Range{End: keys.Start}
		for _, location := range response.GetCells() {
			cell = Between(cell.End, string(location.End))
			address := c.replicaNodes.selectAddress(location.Endpoints, c.getElapsed())
			if address == "" {
				continue
			}
			if unread.Start < cell.Start && !yield(readPart{keys: Between(unread.Start, cell.Start)}) {
				return
			}
			if !yield(readPart{cell, address, response.ClusterId}) || cell.End == keys.End {
				return
			}
			unread.Start = cell.End
		}
		yield(readPart{keys: unread})
	}
}

// readFromSource is readStream with a first attempt on the source of part. It never returns an error of
// that attempt, which may come from another cluster.
func readFromSource[Response any](
	ctx context.Context, c *Client, part readPart, handler streamHandler[Response],
) error {
	if part.address != "" && readFromReplica(ctx, c, part, handler) == nil {
		return nil
	}
	return readStream(ctx, c, handler)
}

func readFromReplica[Response any](
	ctx context.Context, c *Client, part readPart, handler streamHandler[Response],
) error {
	node, err := c.replicaNodes.openNode(part.address, c)
	if err != nil {
		return err
	}
	// Behind a tunnel, an advertised loopback address may lead to another cluster. Without this check, the
	// read would return the rows that this cluster has at the same cut number.
	handler.handleHeader = func(header metadata.MD) error {
		if actual := header.Get(cutlinev1.ClusterIDHeader); !slices.Contains(actual, part.clusterID) {
			return fmt.Errorf("%s belongs to cluster %q; expected %q", part.address, actual, part.clusterID)
		}
		return nil
	}
	state := rpc{client: c, timeout: min(replicaTimeout, c.config.Timeout)}
	state.recordProgress()
	err = handler.runAttempt(ctx, &state, node.channel)
	if ctx.Err() == nil {
		c.replicaNodes.recordOutcome(node, err, c.getElapsed())
	}
	return err
}

// readUntilLarge is readStream, but ends early if the gateway relays pages and isLarge returns true after
// a response. It reports whether keys remain.
func readUntilLarge[Response any](
	ctx context.Context, c *Client, handler streamHandler[Response], isLarge func() bool,
) (hasRemainder bool, err error) {
	isRelayed := false
	err = readStream(ctx, c, streamHandler[Response]{
		open: handler.open, routingKey: handler.routingKey, hasHeartbeats: handler.hasHeartbeats,
		handleHeader: func(header metadata.MD) error {
			isRelayed = len(header.Get(cutlinev1.RelayHeader)) > 0
			return nil
		},
		handleResponse: func(response *Response) (isProgress, isLast bool) {
			isProgress, isLast = handler.handleResponse(response)
			hasRemainder = !isLast && isRelayed && isLarge()
			return isProgress, isLast || hasRemainder
		},
	})
	return hasRemainder, err
}

// startsOnGateway reports whether the first page of a read comes from the gateway. It must for the latest
// cut and for a pin, which each node could otherwise resolve to a different snapshot.
func (s readSettings) startsOnGateway(snapshot Snapshot) bool {
	return !s.isLarge || !snapshot.isResolved()
}
