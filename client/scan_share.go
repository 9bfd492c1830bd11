package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// maxUnreadDuration is how long a scan may keep its stream without reading it while another scan is refused.
const maxUnreadDuration = time.Second

// scanShare tracks the scans and histories of a client, whose unread responses have one limit on each connection. The consumer
// of a scan may be waiting for another scan, so a refused one cancels the streams that are not read. They resume later.
type scanShare struct {
	// progressAt is the elapsed time at which any of these streams last received data, or its caller consumed some.
	progressAt atomic.Int64
	mutex      sync.Mutex
	// unread holds the streams whose response is in the code of the caller.
	unread map[*unreadStream]struct{}
}

type unreadStream struct {
	since  time.Duration
	cancel context.CancelFunc
}

// findShare returns the share in which a node counts the streams of Response, or nil.
func findShare[Response any](c *Client) *scanShare {
	switch any((*Response)(nil)).(type) {
	case *cutlinev1.ScanResponse, *cutlinev1.HistoryResponse, *cutlinev1.DiffResponse, *cutlinev1.RevertResponse:
		return &c.scanShare
	case *cutlinev1.ChangesResponse:
		return &c.feedShare
	default:
		return nil
	}
}

// passResponse is h.handleResponse for the attempt that cancel ends.
func (h streamHandler[Response]) passResponse(c *Client, response *Response, cancel context.CancelFunc) (isProgress, isLast bool) {
	share := findShare[Response](c)
	if share == nil {
		return h.handleResponse(response)
	}
	stream := &unreadStream{since: c.getElapsed(), cancel: cancel}
	share.mutex.Lock()
	if share.unread == nil {
		share.unread = map[*unreadStream]struct{}{}
	}
	share.unread[stream] = struct{}{}
	share.mutex.Unlock()
	defer func() {
		share.mutex.Lock()
		defer share.mutex.Unlock()
		delete(share.unread, stream)
		if isProgress {
			share.progressAt.Store(int64(c.getElapsed()))
		}
	}()
	return h.handleResponse(response)
}

// reclaimShare follows the refusal of a scan. It returns the time of the last progress of any scan.
func (s *scanShare) reclaimShare(now time.Duration) (progressAt time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for stream := range s.unread {
		if now-stream.since > maxUnreadDuration {
			stream.cancel()
			delete(s.unread, stream)
		}
	}
	return time.Duration(s.progressAt.Load())
}
