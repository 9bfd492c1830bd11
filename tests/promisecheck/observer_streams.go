package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/client"
)

// Observers read cuts, snapshots and feeds, and record them.
type Observers struct {
	*Workload
	latestCut         atomic.Uint64
	isStopping        atomic.Bool
	workloadStartTime int64
	// finalCut contains every write. Streams end once they have reached it.
	finalCut atomic.Pointer[client.Cut]
	// cutsByNumber maps a number to the Cut that a stream received first.
	cutsByNumber sync.Map
	// cutNumbers has the keys of cutsByNumber, in the order of their arrival. cutMutex guards it.
	cutNumbers []uint64
	cutMutex   sync.Mutex
	// pinTimes maps the name of each of pins to the time of its acknowledgement, in Unix microseconds.
	pinTimes sync.Map
	// pins holds the cuts and times, without rows, that CreatePin has acknowledged.
	pins atomic.Pointer[[]Snapshot]
}

// startStreams starts one cut stream, one change feed, one partition of it and two watches in each region.
func (o *Observers) startStreams(ctx context.Context, running *sync.WaitGroup) {
	for index, region := range regionNames {
		running.Go(func() { o.followCuts(ctx, o.createRandom(100+index), region) })
		if o.settings.usesRecovery {
			continue
		}
		running.Go(func() { o.followChanges(ctx, o.createRandom(200+index), region, client.Partition{}) })
		partition := client.Partition{Index: uint32(index), Count: uint32(len(regionNames))}
		running.Go(func() { o.followChanges(ctx, o.createRandom(250+index), region, partition) })
		running.Go(func() { o.followWatch(ctx, o.createRandom(300+index), region, false) })
		running.Go(func() { o.followWatch(ctx, o.createRandom(400+index), region, true) })
	}
}

// repeatSessions calls runSession on random nodes of region, for 1 to 20 s each, until it returns true.
func (o *Observers) repeatSessions(
	ctx context.Context,
	random *rand.Rand,
	region, name string,
	runSession func(context.Context, *client.Client) (bool, error),
) (isFinished bool) {
	var lastError error
	for ctx.Err() == nil {
		store := createClient(o.listPreferredEndpoints(chooseElement(random, o.listRegionNodes(region))), false)
		sessionContext, cancel := context.WithTimeout(ctx, time.Duration(1+random.IntN(20))*time.Second)
		isFinished, err := runSession(sessionContext, store)
		cancel()
		_ = store.Close()
		if isFinished {
			return true
		}
		if errors.Is(err, client.ErrExpired) && !o.isRetained(parseExpiredSnapshot(err)) {
			o.recorder.logEvent("%s fell behind the retention window: %v", name, err)
			return false
		}
		if lastError = err; errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrInvalid) {
			o.recorder.addViolation("feeds", "%s failed within the retention window: %v", name, err)
			return false
		}
		time.Sleep(100 * time.Millisecond)
	}
	o.recorder.addViolation("feeds", "%s did not reach the final cut; last error: %v", name, lastError)
	return false
}

var expiredPositionPattern = regexp.MustCompile(`(cut|revision) (\d+)`)

// parseExpiredSnapshot returns the first cut or revision that err names, or else the current time.
func parseExpiredSnapshot(err error) Snapshot {
	switch match := expiredPositionPattern.FindStringSubmatch(err.Error()); {
	case match == nil:
		return Snapshot{AsOf: time.Now().UnixMicro()}
	case match[1] == "cut":
		return Snapshot{Cut: uint64(parseCounter(match[2]))}
	default:
		return Snapshot{AsOf: parseCounter(match[2])}
	}
}

func (o *Observers) followCuts(ctx context.Context, random *rand.Rand, region string) {
	var stream []CutObservation
	nextNumber := uint64(1)
	o.repeatSessions(
		ctx,
		random,
		region,
		"cuts in "+region,
		func(ctx context.Context, store *client.Client) (bool, error) {
			for cut, err := range store.WatchCuts(ctx, o.skipLostCuts(nextNumber), client.WithRanges(checkedKeys)) {
				if o.settings.usesRecovery && errors.Is(err, client.ErrExpired) && strings.Contains(err.Error(), "lost") {
					// The stream continues once the recovery has reported the interval.
					return false, errors.New(err.Error())
				}
				if err != nil {
					return false, err
				}
				o.checkLaggingRanges(cut)
				converted := convertCut(cut)
				stream = append(stream, CutObservation{cut.Number, converted.computeHash()})
				if _, isKnown := o.cutsByNumber.LoadOrStore(cut.Number, converted); !isKnown {
					o.cutMutex.Lock()
					o.cutNumbers = append(o.cutNumbers, cut.Number)
					o.cutMutex.Unlock()
				}
				nextNumber = cut.Number + 1
				o.latestCut.Store(max(o.latestCut.Load(), cut.Number))
				if final := o.finalCut.Load(); final != nil && cut.Number >= final.Number {
					return true, nil
				}
			}
			return false, nil
		},
	)
	o.recorder.updateHistory(func(history *History) { history.CutStreams = append(history.CutStreams, stream) })
}

func (f *Feed) addUpdate(changes []client.Change, position int64) {
	for _, change := range changes {
		f.Changes = append(f.Changes, convertChange(change))
	}
	f.Progress = append(f.Progress, Progress{len(f.Changes), position})
}

func (o *Observers) followChanges(ctx context.Context, random *rand.Rand, region string, partition client.Partition) {
	feed := &Feed{Name: "changes in " + region}
	if partition.Count > 0 {
		feed.Name += fmt.Sprintf(" (partition %d/%d)", partition.Index, partition.Count)
	}
	options := client.ChangesOptions{FromCut: new(uint64(0)), Partition: partition}
	isFinished := o.repeatSessions(
		ctx,
		random,
		region,
		feed.Name,
		func(ctx context.Context, store *client.Client) (bool, error) {
			for batch, err := range store.Changes(ctx, checkedKeys, options) {
				if err != nil {
					return false, err
				}
				feed.addUpdate(batch.Changes, int64(batch.CompletedCut))
				options.ResumeToken = batch.ResumeToken
				if final := o.finalCut.Load(); final != nil && batch.CompletedCut >= final.Number {
					return true, nil
				}
			}
			return false, nil
		},
	)
	if isFinished && partition.Count > 0 {
		o.recorder.updateHistory(func(history *History) { history.Partitions = append(history.Partitions, feed) })
	} else if isFinished {
		o.recorder.updateHistory(func(history *History) { history.Feeds = append(history.Feeds, feed) })
	}
}

func (o *Observers) followWatch(ctx context.Context, random *rand.Rand, region string, isOrdered bool) {
	feed := &Feed{Name: fmt.Sprintf("watch (ordered=%t) in %s", isOrdered, region), IsWatch: true, IsOrdered: isOrdered}
	options := client.WatchOptions{FromRevision: new(int64(0)), Ordered: isOrdered, WithPrevious: true}
	isFinished := o.repeatSessions(
		ctx,
		random,
		region,
		feed.Name,
		func(ctx context.Context, store *client.Client) (bool, error) {
			for update, err := range store.Watch(ctx, checkedKeys, options) {
				if err != nil {
					return false, err
				}
				feed.addUpdate(update.Changes, update.Revision)
				options.ResumeToken = update.ResumeToken
				if final := o.finalCut.Load(); final != nil && update.Revision >= final.Watermark {
					return true, nil
				}
			}
			return false, nil
		},
	)
	if isFinished {
		o.recorder.updateHistory(func(history *History) { history.Feeds = append(history.Feeds, feed) })
	}
}
