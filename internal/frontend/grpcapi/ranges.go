package grpcapi

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/frontend/revert"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// rangeService implements the Ranges service.
type rangeService struct {
	cutlinev1.UnimplementedRangesServer
	server *Server
}

func (s *rangeService) ListRange(
	ctx context.Context, request *cutlinev1.ListRangeRequest,
) (*cutlinev1.ListRangeResponse, error) {
	return awaitRead(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.ListRangeResponse, error)) {
		backend.cells.ListRange(s.server.getCaller(ctx).GetRights().GetPrincipalID(), request, getTimeout(ctx), done)
	})
}

func (s *rangeService) ScanRange(
	request *cutlinev1.ScanRangeRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse],
) error {
	ctx := stream.Context()
	scan, err := openPages(ctx, s.server, request, func(backend *storeBackend, done func(*gateway.Scan, error)) {
		backend.cells.OpenRangeScan(request, done)
	})
	if err != nil {
		return err
	}
	return s.server.sendRows(scan, s.server.newPageSender(stream, request.Range, keyspace.Order(request.Reverse)))
}

func (s *rangeService) CountRange(
	request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.CountResponse],
) error {
	ctx := stream.Context()
	scan, err := openPages(ctx, s.server, request, func(backend *storeBackend, done func(*gateway.Scan, error)) {
		backend.cells.OpenCount(request, done)
	})
	if err != nil {
		return err
	}
	sender := s.server.newPageSender(stream, request.Range, keyspace.Ascending)
	return s.server.readPages(stream.Context(), scan, func(page *replica.Page) error {
		heartbeat := &cutlinev1.CountResponse{NextKey: sender.nextKey, Snapshot: scan.GetSnapshot()}
		response := &cutlinev1.CountResponse{RowCount: page.RowCount, NextKey: page.NextKey, Snapshot: scan.GetSnapshot()}
		return sender.sendPage(response, heartbeat, page.CostBytes)
	})
}

func (s *rangeService) openDiff(
	ctx context.Context, request *cutlinev1.DiffRequest, options gateway.DiffOptions,
) (gateway.Diff, error) {
	return openPages(ctx, s.server, request, func(backend *storeBackend, done func(gateway.Diff, error)) {
		backend.cells.OpenDiff(request, options, done)
	})
}

func (s *rangeService) Diff(
	request *cutlinev1.DiffRequest, stream grpc.ServerStreamingServer[cutlinev1.DiffResponse],
) error {
	diff, err := s.openDiff(stream.Context(), request, gateway.DiffOptions{})
	if err != nil {
		return err
	}
	sender := s.server.newPageSender(stream, request.Range, keyspace.Ascending)
	return s.server.readPages(stream.Context(), diff, func(page *replica.Page) error {
		heartbeat := &cutlinev1.DiffResponse{NextKey: sender.nextKey, From: diff.From, To: diff.GetSnapshot()}
		response := &cutlinev1.DiffResponse{
			Differences: page.Differences, NextKey: page.NextKey, From: diff.From, To: diff.GetSnapshot(),
		}
		return sender.sendPage(response, heartbeat, page.CostBytes)
	})
}

func (s *rangeService) Revert(
	request *cutlinev1.RevertRequest, stream grpc.ServerStreamingServer[cutlinev1.RevertResponse],
) error {
	ctx := stream.Context()
	backend, err := s.server.getCallBackend(ctx)
	if err != nil {
		return err
	}
	diff, err := s.openRevert(ctx, request, backend)
	if err != nil {
		return err
	}
	sender := s.server.newPageSender(stream, request.Range, keyspace.Ascending)
	sendEntries := func(entries []*cutlinev1.RevertEntry, nextKey []byte) error {
		heartbeat := &cutlinev1.RevertResponse{NextKey: sender.nextKey, From: diff.From, To: diff.GetSnapshot()}
		response := &cutlinev1.RevertResponse{Entries: entries, NextKey: nextKey, From: diff.From, To: diff.GetSnapshot()}
		return sender.sendPage(response, heartbeat, 0)
	}
	if err := sendEntries(nil, sender.nextKey); err != nil {
		return err
	}
	reverter := revert.Reverter{
		Backend: backend.keys, IsDryRun: request.DryRun, Timeout: cutlinev1.GetTimeout(request.TimeoutMs),
		SearchedRevision: diff.RevertTime,
	}
	if request.DryRun {
		reverter.ExcessBytes = s.measureExcessBytes(ctx, backend, apimodel.ConvertRange(request.Range))
	}
	err = s.server.readPages(ctx, diff, func(page *replica.Page) error {
		return reverter.RevertPage(ctx, page.Differences, page.NextKey, sendEntries)
	})
	if err != nil && reverter.MayHaveWritten() {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the revert is incomplete: %v", err)
	}
	return err
}

// measureExcessBytes returns revert.Reverter.ExcessBytes, as far as it is known, if a quota overlaps keys.
func (s *rangeService) measureExcessBytes(ctx context.Context, backend *storeBackend, keys keyspace.Range) map[string]int64 {
	hasQuota := slices.ContainsFunc(backend.access.GetDirectory().Rules, func(rule directory.Rule) bool {
		return rule.QuotaBytes > 0 && keyspace.NewPrefixRange(rule.Prefix).Overlaps(keys)
	})
	if !hasQuota {
		return nil
	}
	// A dry run also works without the root, and then knows no usage.
	listed, _ := awaitRead(ctx, s.server, func(_ *storeBackend, done func(*cutlinev1.ListRulesResponse, error)) {
		backend.placement.ListRules(min(getTimeout(ctx), maxUsageTimeout), done)
	})
	excessBytes := make(map[string]int64)
	for _, rule := range listed.GetRules() {
		if rule.QuotaBytes > 0 && rule.GetUsedBytes() >= rule.QuotaBytes {
			excessBytes[string(rule.Prefix)] = rule.GetUsedBytes() - rule.QuotaBytes
		}
	}
	return excessBytes
}

// openRevert checks the history of all keys, so that a snapshot that has expired for some of them changes none.
func (s *rangeService) openRevert(
	ctx context.Context, request *cutlinev1.RevertRequest, backend *storeBackend,
) (gateway.Diff, error) {
	if failure := revert.CheckRequest(request, apimodel.ConvertRange(request.Range)); failure != nil {
		return gateway.Diff{}, failure
	}
	if failure := backend.cells.CheckRevision("after_revision", request.AfterRevision); failure != nil {
		return gateway.Diff{}, failure
	}
	compared := &cutlinev1.DiffRequest{
		Range: request.Range, From: request.From, To: request.To, TimeoutMs: request.TimeoutMs,
	}
	now := max(backend.cells.GetClusterTime(), request.AfterRevision)
	if now == 0 {
		return gateway.Diff{}, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node has no cluster time yet")
	}
	if request.From.GetSelector() == nil {
		start, err := awaitRead(ctx, s.server, func(_ *storeBackend, done func(int64, error)) {
			ranges := keyspace.ExcludeNamespaces(apimodel.ConvertRange(request.Range))
			backend.cells.SeparateWrites(ranges, now, cutlinev1.GetTimeout(request.TimeoutMs), done)
		})
		if err != nil {
			return gateway.Diff{}, err
		}
		compared.From = &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: start}}
	}
	options := gateway.DiffOptions{RevertTime: now, Principal: request.Principal}
	options.HidesPrincipals = !s.server.getCaller(ctx).GetRights().HasRange(access.Read, keyspace.Range{})
	diff, err := s.openDiff(ctx, compared, options)
	if err != nil {
		return diff, err
	}
	return awaitRead(ctx, s.server, func(_ *storeBackend, done func(gateway.Diff, error)) {
		diff.CheckHistory(func(err error) { done(diff, err) })
	})
}

func checkRevert(call *checkedCall, request *cutlinev1.RevertRequest) *cutlinev1.Error {
	level := access.Write
	if request.DryRun {
		level = access.Read
	}
	return call.CheckRange(level, apimodel.ConvertRange(request.Range))
}
