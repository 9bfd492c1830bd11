package client

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/clock"
)

// A lost interval ends too early if no survivor has seen the time of the lost nodes. Only their clients have:
//
//  1. At the time 100, isolated nodes whose clocks are ahead give a put the revision 160. They are then lost.
//  2. At 120, a recovery reports a lost interval that ends at 121. From 160 on, the nodes would answer for revision 160.
//  3. The Client learns of that fork while its highest revision is far ahead of the node's time, so it refuses those
//     revisions itself.

// lostSpan holds the revisions of keys that are above after, and at most through.
type lostSpan struct {
	keys           Range
	after, through int64
}

func (s lostSpan) newError() *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
		"this client has received revisions above %d, through %d, that a forced recovery may have lost; read the keys again", s.after, s.through)
}

// lostRevisions is usually empty. Only recordFork needs the mutex of its Client.
type lostRevisions struct {
	spans atomic.Pointer[[]lostSpan]
}

// listSpans returns an immutable slice. A later result starts with the same spans.
func (l *lostRevisions) listSpans() []lostSpan {
	if spans := l.spans.Load(); spans != nil {
		return *spans
	}
	return nil
}

// recordFork takes a fork that the Client has first received at clusterTime.
func (l *lostRevisions) recordFork(fork *cutlinev1.Fork, highestRevision, clusterTime int64) {
	if highestRevision > clusterTime+clock.MaxSkew {
		span := lostSpan{keys: getForkKeys(fork), after: fork.LostAfter, through: highestRevision}
		l.spans.Store(new(append(slices.Clip(l.listSpans()), span)))
	}
}

func (l *lostRevisions) checkRevision(keys Range, revision int64) *cutlinev1.Error {
	for _, span := range l.listSpans() {
		if span.after < revision && revision <= span.through && span.keys.overlaps(keys) {
			return span.newError()
		}
	}
	return nil
}

// checkRequest fails if request, the message of any gRPC call, reads as of a lost revision or waits for its cut.
func (l *lostRevisions) checkRequest(request any) error {
	if l.spans.Load() == nil {
		return nil
	}
	var failure *cutlinev1.Error
	switch request := request.(type) {
	case *cutlinev1.GetCutRequest:
		write := request.GetContaining()
		failure = l.checkRevision(selectKey(string(write.GetKey())), write.GetRevision())
	case interface {
		GetKey() []byte
		GetSnapshot() *cutlinev1.Snapshot
	}:
		failure = l.checkRevision(selectKey(string(request.GetKey())), request.GetSnapshot().GetAsOf())
	case interface {
		GetRange() *cutlinev1.KeyRange
		GetSnapshot() *cutlinev1.Snapshot
	}:
		failure = l.checkRevision(convertKeyRange(request.GetRange()), request.GetSnapshot().GetAsOf())
	case interface {
		GetRange() *cutlinev1.KeyRange
		GetFrom() *cutlinev1.Snapshot
		GetTo() *cutlinev1.Snapshot
	}:
		keys := convertKeyRange(request.GetRange())
		failure = cmp.Or(l.checkRevision(keys, request.GetFrom().GetAsOf()), l.checkRevision(keys, request.GetTo().GetAsOf()))
	}
	if failure != nil {
		return failure
	}
	return nil
}

func selectKey(key string) Range { return Between(key, key+"\x00") }

// interceptCall checks request again after its response, because a node waits for a future revision across the recovery.
func (l *lostRevisions) interceptCall(
	ctx context.Context, method string, request, response any, channel *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if err := l.checkRequest(request); err != nil {
		return err
	}
	if err := invoke(ctx, method, request, response, channel, options...); err != nil {
		return err
	}
	return l.checkRequest(request)
}

// interceptStream is interceptCall for the streams with one request.
func (l *lostRevisions) interceptStream(
	ctx context.Context, description *grpc.StreamDesc, channel *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, description, channel, method, options...)
	if err != nil || description.ClientStreams {
		return stream, err
	}
	return &checkedStream{ClientStream: stream, lost: l}, nil
}

type checkedStream struct {
	grpc.ClientStream
	lost    *lostRevisions
	request any
}

func (s *checkedStream) SendMsg(request any) error {
	s.request = request
	if err := s.lost.checkRequest(request); err != nil {
		return err
	}
	return s.ClientStream.SendMsg(request)
}

func (s *checkedStream) RecvMsg(response any) error {
	if err := s.ClientStream.RecvMsg(response); err != nil {
		return err
	}
	return s.lost.checkRequest(s.request)
}

// checkLaterSpans fails if a span of the keys of w was recorded while w was running. Its resume token may be in that span.
func (w *watcher) checkLaterSpans() *cutlinev1.Error {
	for _, span := range w.client.lostRevisions.listSpans()[w.checkedSpanCount:] {
		if span.keys.overlaps(convertKeyRange(w.request.Range)) {
			return span.newError()
		}
	}
	return nil
}
