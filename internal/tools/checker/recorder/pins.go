package recorder

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	// pinTTL removes the pins of a run that was killed.
	pinTTL            = 30 * time.Minute
	pinChangeInterval = time.Second
	maxLivePinCount   = 4
)

// pinSet holds the pins of the run.
type pinSet struct {
	live []livePin // oldest first
	// undeletedNames holds every pin that may exist.
	undeletedNames []string
	createdCount   int
	lastChangeTime time.Time
}

type livePin struct {
	target snapshotTarget
	record *checker.Pin
}

// runPinStep reads through a pin. About once a second it instead pins candidate, if
// that is set, or deletes a pin. The oldest pin stays until it expires.
func (w *worker) runPinStep(ctx context.Context, candidate snapshotTarget) checker.Outcome {
	w.mutex.Lock()
	pins, now := &w.pins, w.getTimestamp()
	pins.live = slices.DeleteFunc(pins.live, func(pin livePin) bool { return pin.record.LiveUntil <= now })
	isChangeDue := time.Since(pins.lastChangeTime) > pinChangeInterval
	switch {
	case isChangeDue && len(pins.live) >= maxLivePinCount:
		pin := chooseElement(w.random, pins.live[1:])
		pin.record.LiveUntil, pins.lastChangeTime = now, time.Now()
		w.mutex.Unlock()
		return w.deletePin(ctx, pin.record.Name)
	case isChangeDue && candidate.group != nil:
		name := fmt.Sprintf("%s-%d", w.tag, pins.createdCount)
		pins.createdCount++
		pins.undeletedNames, pins.lastChangeTime = append(pins.undeletedNames, name), time.Now()
		w.mutex.Unlock()
		return w.createPin(ctx, name, candidate)
	case len(pins.live) > 0:
		target := chooseElement(w.random, pins.live).target
		w.mutex.Unlock()
		return w.readTarget(ctx, target)
	default:
		w.mutex.Unlock()
		return checker.OutcomeOK
	}
}

func (w *worker) createPin(ctx context.Context, name string, target snapshotTarget) checker.Outcome {
	liveUntil := w.getTimestamp() + checker.Timestamp(pinTTL-time.Minute)
	var keys client.Range
	if target.isLimited = w.random.IntN(2) == 0; target.isLimited {
		keys = client.Prefix(target.group.prefix)
	}
	if _, err := w.client.CreatePin(ctx, name, target.getSnapshot(), pinTTL, client.PinKeys(keys)); err != nil {
		return checker.ClassifyError(err)
	}
	target.pin = name
	record := &checker.Pin{
		Name: name, Cut: target.cut, AsOf: target.asOf, Start: checker.ByteString(keys.Start), End: checker.ByteString(keys.End),
		LiveFrom: w.getTimestamp(), LiveUntil: liveUntil,
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.history.Pins = append(w.history.Pins, record)
	w.pins.live = append(w.pins.live, livePin{target, record})
	return checker.OutcomeOK
}

func (w *worker) deletePin(ctx context.Context, name string) checker.Outcome {
	outcome := checker.ClassifyError(w.client.DeletePin(ctx, name))
	if outcome == checker.OutcomeOK {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.pins.undeletedNames = slices.DeleteFunc(w.pins.undeletedNames, func(other string) bool { return other == name })
	}
	return outcome
}
