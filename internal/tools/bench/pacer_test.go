package bench

import (
	"testing"
	"testing/synctest"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// bufferedConnection holds the results of its writes until readResults.
type bufferedConnection struct {
	callbacks []func(*cutlinev1.Result)
	result    *cutlinev1.Result
}

func (c *bufferedConnection) Submit(_ *cutlinev1.Operation, _ time.Duration, done func(*cutlinev1.Result)) {
	c.callbacks = append(c.callbacks, done)
}

func (*bufferedConnection) Close() error { return nil }

func (c *bufferedConnection) readResults(maxCount int) {
	readCount := min(len(c.callbacks), maxCount)
	for _, done := range c.callbacks[:readCount] {
		c.result.Revision++
		done(c.result)
	}
	c.callbacks = c.callbacks[readCount:]
}

func TestLatePacerCatchesUpWithoutAccumulatingRequests(t *testing.T) {
	const (
		stallDuration = 2 * time.Second
		turnDuration  = 5 * time.Millisecond
		// One read of an event loop holds resultsPerRead results of 512 bytes.
		resultsPerRead = 512
	)
	synctest.Test(t, func(t *testing.T) {
		options := newOptions(t, putWorkload)
		options.Workload.RegionCount = 1
		options.Workload.ClientCount = 4
		options.Workload.BaseRate = 40_000
		options.Workload.Duration = 2 * stallDuration
		r, err := newRun(newFakeStore(), options)
		if err != nil {
			t.Fatal(err)
		}
		g := r.generators[0]
		result := new(cutlinev1.Result)
		for range g.countConnections() {
			g.connections = append(g.connections, &bufferedConnection{result: result})
		}
		r.start = time.Now().Add(-stallDuration)
		g.workers[0].drawFirstArrivals()
		late := &pacer{run: r, workers: g.workers}
		for nextTurn := time.Duration(0); nextTurn != infiniteDuration; time.Sleep(turnDuration) {
			nextTurn, _ = late.runTurn()
			for _, connection := range g.connections {
				buffered := connection.(*bufferedConnection)
				buffered.readResults(resultsPerRead)
				if len(buffered.callbacks) > 0 {
					t.Fatalf("the turn at %v leaves %d results of a connection unread", r.getElapsed(), len(buffered.callbacks))
				}
			}
		}
		errorCount := g.workers[0].measurements.getErrorCount()
		if delay := r.getElapsed() - r.end; delay > 2*turnDuration || errorCount > 0 {
			t.Errorf("the pacer has ended %v after the run, with %d errors", delay, errorCount)
		}
	})
}

func TestPacerCountDoesNotAffectArrivals(t *testing.T) {
	countRequests := func(pacerCount int) (count int64) {
		synctest.Test(t, func(t *testing.T) {
			options := newOptions(t, putWorkload)
			options.Workload.RegionCount = 3
			options.PacerCount = pacerCount
			r, err := newRun(newFakeStore(), options)
			if err != nil {
				t.Fatal(err)
			}
			if err := r.startPacers(); err != nil || len(r.pacers) != pacerCount {
				t.Fatalf("started %d pacers with error %v; expected %d", len(r.pacers), err, pacerCount)
			}
			count = runWorkload(t, newFakeStore(), options).RequestCount
		})
		return count
	}
	if single, multiple := countRequests(1), countRequests(3); single != multiple {
		t.Fatalf("request counts are %d with one pacer and %d with three", single, multiple)
	}
}
