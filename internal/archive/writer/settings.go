package writer

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	maxURLBytes    = 512
	maxRetentionMs = math.MaxInt64 / uint64(time.Millisecond)
	minInterval    = 100 * time.Millisecond
	maxInterval    = time.Hour
)

// SetArchive serves that call of the API. One node of the region creates the identity, each other live one verifies that
// it can read and write there, and only then the root records the URL. done runs once, on any goroutine.
func (s *Service) SetArchive(authorID uint32, request *cutlinev1.SetArchiveRequest, timeout time.Duration, done func(error)) {
	cluster := s.config.GetDirectory()
	update, refusal := convertRequest(cluster, request)
	if refusal != nil {
		done(refusal)
		return
	}
	deadline := s.config.Clock.GetElapsed() + timeout
	commitUpdate := func(err error) {
		if err != nil {
			done(err)
			return
		}
		s.config.Root.UpdateArchive(authorID, update, deadline-s.config.Clock.GetElapsed(), done)
	}
	if update.URL == "" {
		commitUpdate(nil)
		return
	}
	// Each of the two steps leaves time for the delivery of its error.
	open := openRequest{target: target{update.URL, format.NewIdentity(cluster.ClusterID, update.Region)}, MayCreate: true, Timeout: timeout / 3}
	s.createOnFirstNode(cluster.ListRegionNodes(update.Region), open, commitUpdate)
}

func (s *Service) createOnFirstNode(nodes []directory.NodeID, open openRequest, done func(error)) {
	if len(nodes) == 0 {
		done(newUnavailableError("no node of region %q answers", open.Identity.Region))
		return
	}
	timeout := open.Timeout + open.Timeout/4
	callJSON(s, nodes[0], peer.MethodOpenArchive, open, timeout, func(_ struct{}, err error) {
		if errors.Is(err, peer.ErrNoResponse) {
			s.createOnFirstNode(nodes[1:], open, done)
			return
		}
		pendingCount := len(nodes) - 1
		if err != nil || pendingCount == 0 {
			done(err)
			return
		}
		open.MayCreate = false
		for _, node := range nodes[1:] {
			callJSON(s, node, peer.MethodOpenArchive, open, timeout, func(_ struct{}, nodeErr error) {
				if !errors.Is(nodeErr, peer.ErrNoResponse) {
					err = cmp.Or(err, nodeErr)
				}
				if pendingCount--; pendingCount == 0 {
					done(err)
				}
			})
		}
	})
}

func convertRequest(cluster *directory.Directory, request *cutlinev1.SetArchiveRequest) (state.ArchiveUpdate, *cutlinev1.Error) {
	const invalid = cutlinev1.ErrorCode_ERROR_CODE_INVALID
	update := state.ArchiveUpdate{Region: request.Region}
	switch intervalMs := request.GetIntervalMs(); {
	case cluster.FeatureLevel < directory.FeatureLevelArchive:
		return update, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "an archive needs `cutline upgrade finalize`")
	case !slices.ContainsFunc(cluster.Nodes, func(node directory.Node) bool { return node.Region == request.Region }):
		return update, cutlinev1.Errorf(invalid, "region %.100q has no nodes", request.Region)
	case request.Url == "":
		return update, nil
	case len(request.Url) > maxURLBytes:
		return update, cutlinev1.Errorf(invalid, "url has %d bytes; the limit is %d", len(request.Url), maxURLBytes)
	case request.GetRetentionMs() > maxRetentionMs:
		return update, cutlinev1.Errorf(invalid, "retention_ms is %d; the limit is %d", request.GetRetentionMs(), maxRetentionMs)
	case request.IntervalMs != nil && (intervalMs < uint64(minInterval.Milliseconds()) || intervalMs > uint64(maxInterval.Milliseconds())):
		return update, cutlinev1.Errorf(invalid, "the interval is %d ms; it must be from %v to %v", intervalMs, minInterval, maxInterval)
	}
	location, err := objectstore.ParseURL(request.Url)
	if err != nil {
		return update, cutlinev1.Errorf(invalid, "%v", err)
	}
	update.URL = location.String()
	if request.RetentionMs != nil {
		update.Retention = new(time.Duration(*request.RetentionMs) * time.Millisecond)
	}
	if request.IntervalMs != nil {
		update.Interval = new(time.Duration(*request.IntervalMs) * time.Millisecond)
	}
	return update, nil
}

func newUnavailableError(format string, arguments ...any) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)
}
