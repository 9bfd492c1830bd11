package grpcapi

import (
	"context"
	"unicode/utf8"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/root/state"
)

// checkedScopeKey is the context key of checkedCall.pinScope.
type checkedScopeKey struct{}

// getCheckedScope returns the scope on which the caller's grant was checked, or nil if the grant covers any.
func getCheckedScope(ctx context.Context) *state.PinScope {
	scope, _ := ctx.Value(checkedScopeKey{}).(*state.PinScope)
	return scope
}

func (s *storeService) CreatePin(ctx context.Context, request *cutlinev1.CreatePinRequest) (*cutlinev1.Pin, error) {
	// The generated decoder accepts any bytes, which other clients could not list.
	if !utf8.ValidString(request.Name) {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "pin name %.256q is not valid UTF-8", request.Name)
	}
	_, err := awaitRead(ctx, s.server, func(backend *storeBackend, done func(struct{}, error)) {
		backend.keys.CheckPinHistory(request, getTimeout(ctx), func(err error) { done(struct{}{}, err) })
	})
	if err != nil {
		return nil, err
	}
	return awaitChange(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.Pin, error)) {
		principal := s.server.getCaller(ctx).GetRights().GetPrincipalID()
		backend.root.CreatePinAs(principal, request, getTimeout(ctx), func(created *cutlinev1.Pin, err error) {
			// The full name of a temporary pin stays valid if its creator becomes an administrator of all keys.
			if err == nil && !created.Temporary {
				created.Name = request.Name
			}
			done(created, err)
		})
	})
}

// fetchPins returns all pins, or the one that name denotes unless that is empty.
func (s *storeService) fetchPins(ctx context.Context, name string) ([]*cutlinev1.Pin, error) {
	if name == "" {
		return awaitRead(ctx, s.server, func(backend *storeBackend, done func([]*cutlinev1.Pin, error)) {
			backend.root.ListPins(getTimeout(ctx), done)
		})
	}
	call := &checkedCall{Rights: s.server.getCaller(ctx).GetRights(), ctx: ctx, server: s.server}
	pin, failure := call.fetchPin(name, keyspace.Range{})
	if failure != nil {
		return nil, failure
	}
	return []*cutlinev1.Pin{pin}, nil
}

func (s *storeService) ListPins(ctx context.Context, request *cutlinev1.ListPinsRequest) (*cutlinev1.ListPinsResponse, error) {
	pins, err := s.fetchPins(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	if !request.WithDiskBytes || len(pins) == 0 {
		return &cutlinev1.ListPinsResponse{Pins: pins}, nil
	}
	return awaitRead(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.ListPinsResponse, error)) {
		backend.keys.MeasurePins(pins, getTimeout(ctx), done)
	})
}

func (s *storeService) DeletePin(ctx context.Context, request *cutlinev1.DeletePinRequest) (*cutlinev1.DeletePinResponse, error) {
	return awaitChange(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.DeletePinResponse, error)) {
		authorID := s.server.getCaller(ctx).GetRights().GetPrincipalID()
		backend.root.DeletePinAs(authorID, request.Name, getCheckedScope(ctx), getTimeout(ctx), func(err error) {
			done(&cutlinev1.DeletePinResponse{}, err)
		})
	})
}

func (s *storeService) RenewPin(ctx context.Context, request *cutlinev1.RenewPinRequest) (*cutlinev1.Pin, error) {
	return awaitChange(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.Pin, error)) {
		backend.root.RenewPin(request.Name, getCheckedScope(ctx), getTimeout(ctx), done)
	})
}

func (s *storeService) CreatePinSchedule(ctx context.Context, request *cutlinev1.PinSchedule) (*cutlinev1.PinSchedule, error) {
	return awaitChange(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.PinSchedule, error)) {
		backend.root.CreatePinScheduleAs(s.server.getCaller(ctx).GetRights().GetPrincipalID(), request, getTimeout(ctx), done)
	})
}

func (s *storeService) ListPinSchedules(ctx context.Context, _ *cutlinev1.ListPinSchedulesRequest) (*cutlinev1.ListPinSchedulesResponse, error) {
	return awaitRead(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.ListPinSchedulesResponse, error)) {
		backend.root.ListPinSchedules(getTimeout(ctx), done)
	})
}

func (s *storeService) DeletePinSchedule(ctx context.Context, request *cutlinev1.DeletePinRequest) (*cutlinev1.DeletePinResponse, error) {
	return awaitChange(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.DeletePinResponse, error)) {
		authorID := s.server.getCaller(ctx).GetRights().GetPrincipalID()
		backend.root.DeletePinScheduleAs(authorID, request.Name, getCheckedScope(ctx), getTimeout(ctx), func(err error) {
			done(&cutlinev1.DeletePinResponse{}, err)
		})
	})
}
