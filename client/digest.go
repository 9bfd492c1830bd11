package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/record"
)

// digestStreamCount is the number of parts that a large digest reads at once.
const digestStreamCount = 3

// Digest is a hash of the rows of a range, independent of cell boundaries.
type Digest struct {
	Hash     [16]byte
	RowCount uint64
	// Snapshot is the cut or the time that was read.
	Snapshot Snapshot
}

// Digest hashes the rows that Scan would yield, without transferring them. After a
// failure it starts again at the same snapshot.
func (c *Client) Digest(ctx context.Context, keys Range, snapshot Snapshot, options ...ReadOption) (Digest, error) {
	request, err := buildScanRequest(keys, snapshot, options)
	if err != nil {
		return Digest{}, err
	}
	return c.fetchDigest(ctx, request, collectReadOptions(options))
}

// fetchDigest modifies request.
func (c *Client) fetchDigest(ctx context.Context, request *cutlinev1.ScanRequest, settings readSettings) (Digest, error) {
	keys := Between(string(request.Range.Start), string(request.Range.End))
	first := digestReader{request: request}
	if settings.startsOnGateway(convertSnapshot(request.Snapshot)) {
		isLarge := func() bool { return first.last.RowCount >= minLargeDigestRowCount }
		hasRemainder, err := readUntilLarge(ctx, c, first.newHandler(), isLarge)
		if err != nil {
			return Digest{}, err
		}
		if !hasRemainder {
			return c.sumDigests(first.last), nil
		}
		keys.Start = string(first.last.NextKey)
	}
	responses, err := c.fetchPartDigests(ctx, keys, request)
	if err != nil {
		return Digest{}, err
	}
	return c.sumDigests(append(responses, first.last)...), nil
}

// fetchPartDigests repeats request for each part of keys, and returns the last responses in any order.
func (c *Client) fetchPartDigests(
	ctx context.Context, keys Range, request *cutlinev1.ScanRequest,
) ([]*cutlinev1.DigestResponse, error) {
	var mutex sync.Mutex
	var responses []*cutlinev1.DigestResponse
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(digestStreamCount)
	for part := range c.locateParts(ctx, keys, request.Replica) {
		reader := digestReader{request: request.CloneVT()}
		reader.request.Range = part.keys.buildMessage()
		group.Go(func() error {
			err := readFromSource(ctx, c, part, reader.newHandler())
			mutex.Lock()
			defer mutex.Unlock()
			responses = append(responses, reader.last)
			return err
		})
	}
	err := group.Wait()
	return responses, err
}

// sumDigests combines the responses for disjoint ranges of one snapshot. All but the first may be nil.
func (c *Client) sumDigests(responses ...*cutlinev1.DigestResponse) Digest {
	digest := Digest{Snapshot: convertSnapshot(responses[0].Snapshot)}
	var sum record.Digest
	for _, response := range responses {
		var hash [16]byte
		copy(hash[:], response.GetDigest())
		sum.Merge(record.Digest{binary.BigEndian.Uint64(hash[:8]), binary.BigEndian.Uint64(hash[8:])})
		digest.RowCount += response.GetRowCount()
	}
	copy(digest.Hash[:], sum.GetBytes())
	c.observeRevision(digest.Snapshot.GetTime())
	return digest
}

// digestReader is the progress of the digest of one range.
type digestReader struct {
	request *cutlinev1.ScanRequest
	// last covers the keys from the start of the range to its NextKey.
	last *cutlinev1.DigestResponse
	// highestKey is the highest NextKey of all attempts.
	highestKey []byte
	// previousKey is the NextKey of the previous response of this attempt.
	previousKey []byte
}

func (r *digestReader) newHandler() streamHandler[cutlinev1.DigestResponse] {
	return streamHandler[cutlinev1.DigestResponse]{open: r.openStream, handleResponse: r.handleResponse}
}

func (r *digestReader) openStream(
	ctx context.Context, channel *grpc.ClientConn, timeout time.Duration,
) (grpc.ServerStreamingClient[cutlinev1.DigestResponse], error) {
	r.previousKey = nil
	r.request.TimeoutMs = convertTimeout(timeout)
	return cutlinev1.NewStoreClient(channel).Digest(ctx, r.request)
}

func (r *digestReader) handleResponse(response *cutlinev1.DigestResponse) (isProgress, isLast bool) {
	r.last = response
	r.request.Snapshot = response.Snapshot
	isProgress = bytes.Compare(response.NextKey, r.highestKey) > 0
	if isProgress {
		r.highestKey = response.NextKey
	}
	// A node repeats its response while the next one waits for the caller's rate limit.
	isHeartbeat := bytes.Equal(response.NextKey, r.previousKey)
	r.previousKey = response.NextKey
	return isProgress || isHeartbeat, len(response.NextKey) == 0
}
