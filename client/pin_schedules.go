package client

import (
	"context"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// PinPeriod is the interval of a PinSchedule.
type PinPeriod = cutlinev1.PinPeriod

// The periods of a PinSchedule.
const (
	Hourly  = cutlinev1.PinPeriod_PIN_PERIOD_HOURLY
	Daily   = cutlinev1.PinPeriod_PIN_PERIOD_DAILY
	Monthly = cutlinev1.PinPeriod_PIN_PERIOD_MONTHLY
)

// PinSchedule pins the start of each period, under the name NAME@TIME, with the RFC 3339
// time in TimeZone.
type PinSchedule struct {
	Name   string
	Period PinPeriod
	// TTL is how long each pin lasts after its time. It must be positive.
	TTL  time.Duration
	Keys Range
	// TimeZone is an IANA name such as Europe/Berlin; empty means UTC.
	TimeZone string
	// NextTime is the time of the next pin, in Unix microseconds. CreatePinSchedule ignores it.
	NextTime int64
	// ChangeID is only for CreatePinSchedule, and may be nil; see NewChangeID.
	ChangeID *cutlinev1.ChangeId
}

func convertSchedule(message *cutlinev1.PinSchedule) PinSchedule {
	return PinSchedule{
		Name: message.Name, Period: message.Period, TTL: time.Duration(message.TtlMs) * time.Millisecond,
		Keys: convertPinnedRange(message.Range), TimeZone: message.TimeZone, NextTime: message.NextTime,
	}
}

// CreatePinSchedule creates schedule, or returns ErrConditionFailed if its name is in use.
func (c *Client) CreatePinSchedule(ctx context.Context, schedule PinSchedule) (_ PinSchedule, err error) {
	request := &cutlinev1.PinSchedule{Name: schedule.Name, Period: schedule.Period, Range: schedule.Keys.buildMessage(), TimeZone: schedule.TimeZone}
	request.ChangeId = schedule.ChangeID
	if request.TtlMs, err = convertTTL(schedule.TTL); err != nil {
		return PinSchedule{}, err
	}
	message, err := callChange[cutlinev1.PinSchedule](ctx, c, cutlinev1.Store_CreatePinSchedule_FullMethodName, request)
	if err != nil {
		return PinSchedule{}, err
	}
	return convertSchedule(message), nil
}

// ListPinSchedules returns all schedules.
func (c *Client) ListPinSchedules(ctx context.Context) (schedules []PinSchedule, _ error) {
	response, err := callUnary[cutlinev1.ListPinSchedulesResponse](ctx, c, cutlinev1.Store_ListPinSchedules_FullMethodName, &cutlinev1.ListPinSchedulesRequest{})
	if err != nil {
		return nil, err
	}
	for _, message := range response.Schedules {
		schedules = append(schedules, convertSchedule(message))
	}
	return schedules, nil
}

// DeletePinSchedule removes the schedule with name, or returns ErrNotFound. Its pins of past
// times stay until they expire.
func (c *Client) DeletePinSchedule(ctx context.Context, name string) error {
	_, err := callChange[cutlinev1.DeletePinResponse](ctx, c, cutlinev1.Store_DeletePinSchedule_FullMethodName, &cutlinev1.DeletePinRequest{Name: name})
	return err
}
