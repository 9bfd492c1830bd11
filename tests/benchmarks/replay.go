package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/workload"
)

var (
	replayLag      = flag.Duration("lag", 70*time.Second, "how long the workload runs before the first feed of replay starts")
	isReplayRemote = flag.Bool("replay-remote", false, "give replay the nodes of -nodes instead of three, so that feeds read from peers")
	replayPrefix   = flag.String("prefix", "", "the keys of the feeds of replay")
)

const (
	// A feed within caughtUpLag of the present has caught up.
	caughtUpLag = time.Second
	// A replay checks the versions of one key in checkedKeyDivisor.
	checkedKeyDivisor = 16
)

// replayKind is one way to read the writes after a revision. The zero value is a change feed.
type replayKind struct {
	name    string
	isWatch bool
	options client.WatchOptions
}

var replayKinds = []replayKind{
	{name: "changes"},
	{name: "watch", isWatch: true},
	{name: "ordered", isWatch: true, options: client.WatchOptions{Ordered: true}},
	{name: "previous", isWatch: true, options: client.WatchOptions{WithPrevious: true}},
}

// replayProgress describes what a feed has delivered.
type replayProgress struct {
	changeCount int
	// position is the revision that the feed has reached.
	position int64
	duration time.Duration
	// timeline holds the seconds of history that the feed had read after each second.
	timeline []float64
	// versions holds the last version of each checked key. A deleted key has 0.
	versions map[string]int64
}

// addChanges fails if a checked key omits or repeats a version.
func (p *replayProgress) addChanges(changes []client.Change) error {
	p.changeCount += len(changes)
	for index := range changes {
		change := &changes[index]
		if xxh3.HashString(change.Key)%checkedKeyDivisor != 0 {
			continue
		}
		version := int64(change.Version)
		if change.Deleted {
			version = 0
		} else if previous, isKnown := p.versions[change.Key]; isKnown && version != previous+1 {
			return fmt.Errorf("key %q has version %d after version %d", change.Key, version, previous)
		}
		p.versions[strings.Clone(change.Key)] = version
	}
	return nil
}

// runReplay reads the writes after fromRevision for up to timeout, or until it has reached the result of getEnd.
func (e *environment) runReplay(
	ctx context.Context, kind replayKind, fromRevision int64, getEnd func() int64, timeout time.Duration,
) (progress replayProgress, err error) {
	first, err := e.client.FindCut(ctx, fromRevision)
	if err != nil {
		return progress, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	progress = replayProgress{position: fromRevision, versions: map[string]int64{}}
	start := time.Now()
	shouldContinue := func(changes []client.Change, position int64, readErr error) bool {
		if ctx.Err() == nil {
			err = errors.Join(readErr, progress.addChanges(changes))
			progress.position = max(progress.position, position)
			for len(progress.timeline) < int(time.Since(start).Seconds()) {
				progress.timeline = append(progress.timeline, float64(progress.position-fromRevision)/1e6)
			}
		}
		return err == nil && progress.position < getEnd()
	}
	if kind.isWatch {
		kind.options.FromRevision = &fromRevision
		e.client.Watch(ctx, client.Prefix(*replayPrefix), kind.options)(func(update client.WatchUpdate, err error) bool {
			return shouldContinue(update.Changes, update.Revision, err)
		})
	} else {
		options := client.ChangesOptions{FromCut: &first.Number}
		e.client.Changes(ctx, client.Prefix(*replayPrefix), options)(func(batch client.ChangeBatch, err error) bool {
			var position int64
			if len(batch.Changes) > 0 {
				position = batch.Changes[len(batch.Changes)-1].Revision
			}
			return shouldContinue(batch.Changes, position, err)
		})
	}
	progress.duration = time.Since(start)
	return progress, err
}

// replayBesideLoad runs spec, and during its measured time a feed from fromRevision.
func (e *environment) replayBesideLoad(ctx context.Context, spec *workload.Workload, kind replayKind, fromRevision int64) (string, error) {
	var load string
	loadErr := make(chan error, 1)
	go func() {
		var err error
		load, err = e.runMeasuredLoad(ctx, spec, newDeliveryRecorder(new(atomic.Int64), new(atomic.Int64)))
		loadErr <- err
	}()
	sleepUntil(ctx, time.Now().Add(generatorStartDelay+spec.Warmup))
	lag := time.Since(time.UnixMicro(fromRevision))
	progress, err := e.runReplay(ctx, kind, fromRevision, func() int64 { return time.Now().Add(-caughtUpLag).UnixMicro() }, spec.Duration)
	if err = errors.Join(err, <-loadErr); err != nil {
		return "", err
	}
	fmt.Printf("Seconds of history that %s had read after each second: %.1f\n", kind.name, progress.timeline)
	gain := float64(progress.position-fromRevision)/float64(progress.duration.Microseconds()) - 1
	return fmt.Sprintf("%s: lag_s=%.0f gain_s_per_s=%.2f changes_per_s=%.0f %s", kind.name, lag.Seconds(), gain,
		float64(progress.changeCount)/progress.duration.Seconds(), load), nil
}

// replayWithoutLoad reads the writes in (fromRevision, endRevision], and reports the CPU time of the nodes for each.
func (e *environment) replayWithoutLoad(ctx context.Context, kind replayKind, fromRevision, endRevision int64) (string, error) {
	var progress replayProgress
	lag := time.Since(time.UnixMicro(fromRevision))
	used, err := e.measureUsage(ctx, func() (err error) {
		progress, err = e.runReplay(ctx, kind, fromRevision, func() int64 { return endRevision }, e.duration)
		return err
	})
	return fmt.Sprintf("idle %s: lag_s=%.0f changes_per_s=%.0f server_us_per_change=%.2f resident_mib=%.0f", kind.name, lag.Seconds(),
		float64(progress.changeCount)/progress.duration.Seconds(), used.cpuSeconds*1e6/float64(progress.changeCount), used.residentMiB), err
}

// measureReplay runs the workload for -lag. Each kind of feed then replays it from its start, first beside more of the
// workload, and then on the idle cluster, where the older and the newer half are timed apart.
func measureReplay(ctx context.Context, e *environment) (string, error) {
	filter, err := regexp.Compile(e.filter)
	if err != nil {
		return "", err
	}
	var kinds []replayKind
	for _, kind := range replayKinds {
		if filter.MatchString(kind.name) {
			kinds = append(kinds, kind)
		}
	}
	e.retention = max(e.retention, 2**replayLag+time.Hour)
	if *isReplayRemote {
		e.useRegionNodeCount()
	}
	spec, err := e.startFeedWorkload(ctx)
	if err != nil {
		return "", err
	}
	initial, interval := *spec, newDeliveryRecorder(new(atomic.Int64), new(atomic.Int64))
	initial.Duration = *replayLag
	baseline, err := e.runMeasuredLoad(ctx, &initial, interval)
	if err != nil {
		return "", err
	}
	results := []string{"no feed: " + baseline}
	start, end := interval.start.Load(), interval.end.Load()-caughtUpLag.Microseconds()
	for _, kind := range kinds {
		result, err := e.replayBesideLoad(ctx, spec, kind, start)
		if results = append(results, result); err != nil {
			return strings.Join(results, "; "), err
		}
	}
	for _, kind := range kinds {
		for _, half := range [][2]int64{{start, (start + end) / 2}, {(start + end) / 2, end}} {
			result, err := e.replayWithoutLoad(ctx, kind, half[0], half[1])
			if results = append(results, result); err != nil {
				return strings.Join(results, "; "), err
			}
		}
	}
	return strings.Join(results, "; "), nil
}
