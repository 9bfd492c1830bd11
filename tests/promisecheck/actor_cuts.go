package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/muralto/cutline/client"
)

const laggingThreshold = 2_000_000

// CutQuery is the cut that Method returned.
type CutQuery struct {
	Method, Node   string
	Time, CallTime int64
	Cut            uint64
	// Hash is 0 if Method returns only the number.
	Hash uint64
	// RequestedCut is the argument of GetCut.
	RequestedCut uint64
}

// checkLaggingRanges verifies that cut names each range that is 2 s behind.
func (o *Observers) checkLaggingRanges(cut client.Cut) {
	for _, keys := range cut.Ranges {
		isNamed := slices.ContainsFunc(
			cut.Lagging,
			func(lagging client.RangePosition) bool { return lagging.Contains(keys.Start) },
		)
		if isLagging := cut.SealedAt-keys.Position > laggingThreshold; isLagging && !isNamed {
			o.recorder.addViolation("cut_summary", "cut %d, sealed at %d, does not name %+v as lagging", cut.Number,
				cut.SealedAt, keys)
		}
	}
}

func (a *Actor) queryCut() {
	defer time.Sleep(100 * time.Millisecond)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	query := CutQuery{
		Method: chooseElement(
			a.random,
			[]string{"FindCut", "FindCutSealedBy", "GetCut", "GetLatestCut", "ResolveSnapshot"},
		),
		Node:     a.node.name,
		Time:     a.chooseRecentTime(),
		CallTime: time.Now().UnixMicro(),
	}
	ranges := client.WithRanges(checkedKeys)
	var cut client.Cut
	var err error
	switch query.Method {
	case "FindCut":
		cut, err = a.store.FindCut(ctx, query.Time, ranges)
	case "FindCutSealedBy":
		cut, err = a.store.FindCutSealedBy(ctx, query.Time, ranges)
	case "GetCut":
		query.RequestedCut = a.chooseCut(a.random, chooseElement(a.random, []int{1, 100, 1e6}))
		cut, err = a.store.GetCut(ctx, query.RequestedCut, ranges)
	case "GetLatestCut":
		cut, err = a.store.GetLatestCut(ctx, ranges)
	default:
		var snapshot client.Snapshot
		snapshot, err = a.store.ResolveSnapshot(ctx, checkedKeys, client.LatestCut())
		cut.Number = snapshot.GetCut()
	}
	query.Cut = cut.Number
	if len(cut.Ranges) > 0 {
		query.Hash = new(convertCut(cut)).computeHash()
	}
	if err == nil {
		a.recorder.updateHistory(func(history *History) { history.CutQueries = append(history.CutQueries, query) })
	}
}

// usePin creates and deletes a pin, and requires that other nodes see each change at once.
func (a *Actor) usePin() {
	defer time.Sleep(300 * time.Millisecond)
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
	defer cancel()
	name, snapshot := fmt.Sprint("named-", a.lastOperationID.Add(1)), client.AsOf(a.chooseRecentTime())
	requireState := func(exists bool) {
		store := chooseElement(a.random, a.nodes).store
		resolved, err := store.ResolveSnapshot(ctx, a.space.getKeys(), client.AtPin(name))
		if exists && errors.Is(err, client.ErrNotFound) || err == nil && (!exists || resolved != snapshot) {
			a.recorder.addViolation("pins", "pin %q of %v resolves to %v, error %v; expected exists=%t", name, snapshot,
				resolved, err, exists)
		}
		pins, err := store.ListPins(ctx)
		if err == nil && exists != slices.ContainsFunc(pins, func(pin client.Pin) bool { return pin.Name == name }) {
			a.recorder.addViolation("pins", "ListPins contradicts exists=%t of pin %q", exists, name)
		}
	}
	if _, err := a.store.CreatePin(ctx, name, snapshot, time.Minute, client.PinKeys(a.space.getKeys())); err != nil {
		if errors.Is(err, client.ErrRefused) {
			ctx, cancel = context.WithTimeout(context.Background(), 4*time.Second)
			defer cancel()
			requireState(false)
		}
		return
	}
	requireState(true)
	if err := a.store.DeletePin(ctx, name); err == nil {
		requireState(false)
	} else if errors.Is(err, client.ErrNotFound) {
		a.recorder.addViolation("pins", "delete pin %q: %v", name, err)
	}
}
