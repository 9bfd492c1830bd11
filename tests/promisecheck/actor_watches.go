package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/muralto/cutline/client"
)

func (s *Subscription) addUpdate(update client.WatchUpdate) {
	updateIndex, now := len(s.Events), time.Now().UnixMicro()
	for _, change := range update.Changes {
		event := Event{
			Version:        convertClientChange(change),
			ReceiveTime:    now,
			ClosedRevision: s.ClosedRevision,
			UpdateIndex:    updateIndex,
		}
		if change.Previous != nil {
			event.Previous = convertClientRow(*change.Previous)
		}
		s.Events = append(s.Events, event)
	}
	s.ClosedRevision = max(s.ClosedRevision, update.Revision)
}

// chooseRecentTime returns a time of the last 8 s, during the workload.
func (a *Actor) chooseRecentTime() int64 {
	return max(a.workloadStartTime,
		time.Now().UnixMicro()-a.random.Int64N(chooseElement(a.random, []int64{1000, 500_000, 8_000_000})))
}

// runWatch runs one native watch, and resumes it twice on random nodes of any region.
func (a *Actor) runWatch() {
	options := client.WatchOptions{Ordered: a.random.IntN(2) == 0, WithPrevious: a.random.IntN(2) == 0}
	subscription := &Subscription{
		Name:        "watch on " + a.node.name,
		Keys:        a.chooseRange(),
		IsOrdered:   options.Ordered,
		HasPrevious: options.WithPrevious,
	}
	if a.random.IntN(2) == 0 {
		subscription.FromRevision = a.chooseRecentTime()
		options.FromRevision = new(subscription.FromRevision)
	}
	var hasLaggingStart bool
	for _, store := range []*client.Client{a.store, chooseElement(a.random, a.nodes).store, a.store} {
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(50+a.random.IntN(2000))*time.Millisecond)
		for update, err := range store.Watch(ctx, subscription.Keys, options) {
			if err != nil {
				if !errors.Is(err, client.ErrRefused) && (!a.settings.usesRecovery || !errors.Is(err, client.ErrExpired)) {
					a.recorder.addViolation("api", "%s of %q failed: %v", subscription.Name, subscription.Keys, err)
				}
				break
			}
			if subscription.FromRevision == 0 && update.Revision == 0 {
				// A range is lagging, so each range has its own start, which is no later than the present.
				hasLaggingStart = true
				subscription.FromRevision = time.Now().UnixMicro() + clockTolerance
			}
			if subscription.FromRevision == 0 {
				subscription.FromRevision, subscription.FirstUpdateTime = update.Revision, time.Now().UnixMicro()
				for _, change := range update.Changes {
					subscription.FromRevision = min(subscription.FromRevision, change.Revision-1)
				}
			}
			subscription.addUpdate(update)
			options.ResumeToken = update.ResumeToken
		}
		cancel()
	}
	subscription.Events = slices.DeleteFunc(subscription.Events, func(event Event) bool {
		return hasLaggingStart && event.Version.Revision <= subscription.FromRevision
	})
	if options.ResumeToken != nil {
		a.addSubscription(a.space, subscription)
	}
}
