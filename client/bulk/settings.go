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
	// DefaultRetentionMs is the window of the keys whose rules set none. It is 0 in the backups of earlier releases.
	DefaultRetentionMs int64 `json:"default_retention_ms,omitempty"`
	// Grants and RateLimits hold those that the author of the backup may see.
	Grants     []*cutlinev1.Grant     `json:"grants,omitempty"`
	RateLimits []*cutlinev1.RateLimit `json:"rate_limits,omitempty"`
	// Principals names the writers of the rows by ID, from 1 on. A name is empty if the author may not see it.
	Principals []string `json:"principals,omitempty"`
	// PrincipalIDs holds the ID of each of Principals instead, if the root of the cluster had been recovered.
	PrincipalIDs []uint32 `json:"principal_ids,omitempty"`
	// Namespaces holds the open ones whose rows are all in the range.
	Namespaces        []Namespace                   `json:"namespaces,omitempty"`
	DefaultNamespaces []*cutlinev1.DefaultNamespace `json:"default_namespaces,omitempty"`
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

// fetchConfirmedSettings repeats fetchSettings for up to timeout while the root has no majority, as during a failover.
func (m *Manifest) fetchConfirmedSettings(ctx context.Context, store Source, timeout time.Duration) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2) // The rows need the rest.
	}
	for deadline := time.Now().Add(timeout); ; time.Sleep(changeRetryDelay) {
		attempt := *m
		if err := attempt.fetchSettings(ctx, store); err != nil {
			return err
		}
		if !attempt.IsIncomplete || !time.Now().Before(deadline) {
			*m = attempt
			return nil
		}
	}
}

// fetchSettings adds the current settings of its keys to m. It does not need the root.
func (m *Manifest) fetchSettings(ctx context.Context, store Source) error {
	keys := m.getRange()
	listed, access, err := store.FetchBackupSettings(ctx)
	if err != nil {
		return err
	}
	settings := Settings{Rules: selectRules(listed.Rules, keys), Principals: access.Principals, PrincipalIDs: access.PrincipalIds}
	settings.DefaultRetentionMs = findDefaultRetention(listed.Rules)
	settings.Grants, settings.RateLimits = selectAccess(access, keys)
	for _, schedule := range listed.PinSchedules {
		if pinned := schedule.Keys.Intersect(keys); !pinned.IsEmpty() {
			settings.PinSchedules = append(settings.PinSchedules, PinSchedule{
				Name: schedule.Name, Period: schedule.Period, TTLMs: schedule.TTL.Milliseconds(),
				Start: []byte(pinned.Start), End: []byte(pinned.End), TimeZone: schedule.TimeZone,
			})
		}
	}
	m.Settings = settings
	if !listed.IsConfirmed {
		m.addLoss("the root had no majority, so the backup may lack recent changes of settings")
	}
	if listed.LacksPinSchedules {
		m.addLoss("no root replica answered, so the backup has no pin schedules")
	}
	if !access.IsAdmin {
		m.Omissions = append(m.Omissions, "the backup has only the grants, rate limits and writers that its author may see")
	}
	return m.addNamespaces(ctx, store, listed.Namespaces, access.DefaultNamespaces)
}

// changeRetryDelay separates the attempts of a change of a setting.
const changeRetryDelay = 100 * time.Millisecond

// settingsRestorer adds the settings of a backup that a cluster lacks, as far as they apply only to keys.
type settingsRestorer struct {
	store      *client.Client
	keys       client.Range
	result     *RestoreResult
	deviations *deviationList
	// isLive is set if the cluster serves clients, and so has a history and enforces quotas.
	isLive bool
	// hasRows reports whether the backup has a row in a range.
	hasRows func(client.Range) (bool, error)
	// deferredQuotas holds the rules that restoreQuotas sets.
	deferredQuotas []Rule
	// hasEffect is set once a setting may have changed.
	hasEffect bool
}

// restoreSelectedRules adds the rules of settings, if options select them.
func (r *settingsRestorer) restoreSelectedRules(ctx context.Context, settings *Settings, options RestoreOptions) error {
	if options.Prefix != nil || options.SkipSettings || options.SkipRules {
		return nil
	}
	if err := r.restoreRules(ctx, settings); err != nil {
		return fmt.Errorf("restore the placement rules: %w", err)
	}
	return nil
}

// restoreSettings adds those of settings that options select, except the rules.
func (r *settingsRestorer) restoreSettings(ctx context.Context, settings *Settings, options RestoreOptions) (principalMapping, error) {
	if options.Prefix != nil || options.SkipSettings {
		return r.restoreAccess(ctx, &Settings{Principals: settings.Principals, PrincipalIDs: settings.PrincipalIDs})
	}
	r.result.Omissions = append(r.result.Omissions, settings.Omissions...)
	for _, schedule := range settings.PinSchedules {
		if err := r.restorePinSchedule(ctx, schedule); err != nil {
			return principalMapping{}, fmt.Errorf("restore pin schedule %q: %w", schedule.Name, err)
		}
	}
	return r.restoreAccess(ctx, settings)
}

func (r *settingsRestorer) addOmission(format string, arguments ...any) {
	r.result.Omissions = append(r.result.Omissions, fmt.Sprintf(format, arguments...))
}

// applyChange is retryRequest for a change of a setting. With id, no attempt takes effect after another one has.
func (r *settingsRestorer) applyChange(ctx context.Context, sendChange func(id *cutlinev1.ChangeId) error) error {
	id, err := r.store.NewChangeID(ctx)
	if err != nil {
		return err
	}
	return retryRequest(ctx, r.store.GetTimeout(), func() error {
		err := sendChange(id)
		r.hasEffect = r.hasEffect || err == nil || errors.Is(err, client.ErrOutcomeUnknown)
		return err
	})
}

// retryRequest repeats sendRequest, which must be idempotent, while its outcome is unknown or a node is
// unavailable. timeout starts at the first failure, because that attempt may itself have taken as long.
// Once an attempt may have taken effect, the result is never a refusal.
func retryRequest(ctx context.Context, timeout time.Duration, sendRequest func() error) error {
	err := sendRequest()
	for deadline := time.Now().Add(timeout); ; {
		code := cutlinev1.FindError(err).GetCode()
		isRetried := code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN || code == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
		if !isRetried || time.Now().After(deadline) {
			return err
		}
		select {
		case <-time.After(changeRetryDelay):
		case <-ctx.Done():
			return err
		}
		nextErr := sendRequest()
		if !errors.Is(err, client.ErrOutcomeUnknown) || !errors.Is(nextErr, client.ErrRefused) {
			err = nextErr
		}
	}
}

// restorePinSchedule keeps a schedule of the cluster that has the same name.
func (r *settingsRestorer) restorePinSchedule(ctx context.Context, backedUp PinSchedule) error {
	schedule := client.PinSchedule{
		Name: backedUp.Name, Period: backedUp.Period, TTL: time.Duration(backedUp.TTLMs) * time.Millisecond,
		Keys: client.Between(string(backedUp.Start), string(backedUp.End)), TimeZone: cutlinev1.TrimTimeZonePrefix(backedUp.TimeZone),
	}
	err := r.applyChange(ctx, func(id *cutlinev1.ChangeId) error {
		schedule.ChangeID = id
		_, err := r.store.CreatePinSchedule(ctx, schedule)
		return err
	})
	if errors.Is(err, client.ErrPermissionDenied) {
		r.deviations.addDeviation("pin schedules were omitted, because they need the admin grant for their keys", schedule.Name)
		return nil
	}
	if errors.Is(err, client.ErrInvalid) {
		// An earlier release accepted any zone file of its host.
		r.deviations.addDeviation(fmt.Sprintf("pin schedules were omitted, because the cluster refuses them: %v", err), schedule.Name)
		return nil
	}
	if !errors.Is(err, client.ErrConditionFailed) {
		return err
	}
	listed, err := r.store.GetSettings(ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(listed.PinSchedules, func(existing client.PinSchedule) bool {
		return existing.Name == schedule.Name && existing.Keys.Intersect(schedule.Keys) == schedule.Keys
	})
	if index < 0 {
		r.deviations.addDeviation("pin schedules were omitted, because schedules of other keys have their names", schedule.Name)
	} else if kept := listed.PinSchedules[index]; kept.Period != schedule.Period || kept.TTL != schedule.TTL ||
		cutlinev1.TrimTimeZonePrefix(kept.TimeZone) != schedule.TimeZone {
		r.addOmission("the cluster's pin schedule %q has other settings than the backup, and keeps them", schedule.Name)
	}
	return nil
}
