package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// Settings holds what a cluster needs, besides the rows, to serve the clients of a range of keys. Grants and
// pin schedules are narrowed to that range, so a restore gives nobody access to other keys.
type Settings struct {
	Rules        []Rule        `json:"rules"`
	PinSchedules []PinSchedule `json:"pin_schedules,omitempty"`
	// Grants and RateLimits hold those that the author of the backup may see.
	Grants     []*cutlinev1.Grant     `json:"grants,omitempty"`
	RateLimits []*cutlinev1.RateLimit `json:"rate_limits,omitempty"`
	// Principals names the writers of the rows by ID, from 1 on. A name is empty if the author may not see it.
	Principals []string `json:"principals,omitempty"`
	// PrincipalIDs holds the ID of each of Principals instead, if the root of the cluster had been recovered.
	PrincipalIDs []uint32 `json:"principal_ids,omitempty"`
	// Omissions describe the settings that may be missing, and why.
	Omissions []string `json:"omissions,omitempty"`
}

// PinSchedule is the form of a client.PinSchedule in a manifest.
type PinSchedule struct {
	Name     string           `json:"name"`
	Period   client.PinPeriod `json:"period"`
	TTLMs    int64            `json:"ttl_ms"`
	Start    []byte           `json:"start"`
	End      []byte           `json:"end"`
	TimeZone string           `json:"time_zone,omitempty"`
}

// fetchSettings returns the current settings of keys. It does not need the root.
func fetchSettings(ctx context.Context, store *client.Client, keys client.Range) (Settings, error) {
	listed, err := store.GetSettings(ctx)
	if err != nil {
		return Settings{}, err
	}
	access, err := store.ListAccess(ctx, "")
	if err != nil {
		return Settings{}, err
	}
	settings := Settings{Rules: selectRules(listed.Rules, keys), Principals: access.Principals, PrincipalIDs: access.PrincipalIds}
	settings.Grants, settings.RateLimits = selectAccess(access, keys)
	for _, schedule := range listed.PinSchedules {
		if pinned := schedule.Keys.Intersect(keys); !pinned.IsEmpty() {
			settings.PinSchedules = append(settings.PinSchedules, PinSchedule{
				Name: schedule.Name, Period: schedule.Period, TTLMs: schedule.TTL.Milliseconds(),
				Start: []byte(pinned.Start), End: []byte(pinned.End), TimeZone: schedule.TimeZone,
			})
		}
	}
	addOmission := func(isOmitted bool, description string) {
		if isOmitted {
			settings.Omissions = append(settings.Omissions, description)
		}
	}
	addOmission(!listed.IsConfirmed, "the root had no majority, so the backup may lack recent changes of settings")
	addOmission(listed.LacksPinSchedules, "no root replica answered, so the backup has no pin schedules")
	addOmission(!access.IsAdmin, "the backup has only the grants, rate limits and writers that its author may see")
	return settings, nil
}

// restoreSettings adds those of settings that options select and the cluster lacks, and describes the omitted ones
// in result. It returns the principal IDs of the cluster by those of the backup.
func restoreSettings(
	ctx context.Context, store *client.Client, settings *Settings, options RestoreOptions, result *RestoreResult,
) (principalIDs map[uint32]uint32, err error) {
	if options.Prefix != nil || options.SkipSettings {
		return restoreAccess(ctx, store, &Settings{Principals: settings.Principals, PrincipalIDs: settings.PrincipalIDs}, result)
	}
	result.Omissions = slices.Clone(settings.Omissions)
	if !options.SkipRules {
		result.MissingRegions, err = restoreRules(ctx, store, settings.Rules)
		if err != nil {
			return nil, fmt.Errorf("restore the placement rules: %w", err)
		}
	}
	for _, schedule := range settings.PinSchedules {
		if err := restorePinSchedule(ctx, store, schedule, result); err != nil {
			return nil, fmt.Errorf("restore pin schedule %q: %w", schedule.Name, err)
		}
	}
	return restoreAccess(ctx, store, settings, result)
}

// restorePinSchedule keeps a schedule of the cluster that has the same name.
func restorePinSchedule(ctx context.Context, store *client.Client, schedule PinSchedule, result *RestoreResult) error {
	_, err := store.CreatePinSchedule(ctx, client.PinSchedule{
		Name: schedule.Name, Period: schedule.Period, TTL: time.Duration(schedule.TTLMs) * time.Millisecond,
		Keys: client.Between(string(schedule.Start), string(schedule.End)), TimeZone: schedule.TimeZone,
	})
	if errors.Is(err, client.ErrPermissionDenied) || errors.Is(err, client.ErrConditionFailed) {
		omission := fmt.Sprintf("pin schedule %q was not restored: %v", schedule.Name, err)
		result.Omissions = append(result.Omissions, omission)
		return nil
	}
	return err
}
