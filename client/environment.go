package client

import (
	"cmp"
	"math/rand/v2"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/clientenv"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
)

// NewSimulated returns a Client whose operations on keys run deterministically in environment. It exists for
// Cutline's own simulation, and other modules have no use for it.
func NewSimulated(config Config, environment *clientenv.Environment) (*Client, error) {
	c, err := New(config)
	if err != nil {
		return nil, err
	}
	c.simulation = environment
	c.getElapsed = environment.GetElapsed
	c.random = environment.Random
	return c, nil
}

// NewOnLoop returns a Client whose operation streams use loop, which must run until Close. If loop is nil, it is New.
// It exists for Cutline's own load generator, and other modules have no use for it.
func NewOnLoop(config Config, loop executor.Loop) (*Client, error) {
	c, err := New(config)
	if err != nil {
		return nil, err
	}
	c.loop = loop
	return c, nil
}

// SubmitPrefetching is SubmitBorrowing, and prefetches callbackState before done runs. It exists for Cutline's own
// load generator, and other modules have no use for it.
func (c *Client) SubmitPrefetching(
	operation *cutlinev1.Operation, timeout time.Duration, done func(*cutlinev1.Result), callbackState cpucache.Range,
) {
	c.startCall(operation, cmp.Or(timeout, c.config.Timeout), done, borrowingKind, callbackState)
}

// processRandom is safe for concurrent use, because a rand.Rand has no state other than its source.
var processRandom = rand.New(processSource{})

type processSource struct{}

func (processSource) Uint64() uint64 { return rand.Uint64() }

// timer runs a task once after each Reset. The task may still run after Stop.
type timer interface {
	Reset(delay time.Duration)
	Stop()
}

type runtimeTimer struct{ timer *time.Timer }

func (t runtimeTimer) Reset(delay time.Duration) { t.timer.Reset(delay) }
func (t runtimeTimer) Stop()                     { t.timer.Stop() }

func (c *Client) startTimer(delay time.Duration, task func()) timer {
	if c.simulation == nil {
		return runtimeTimer{time.AfterFunc(delay, task)}
	}
	started := c.simulation.Loop.NewTimer(task)
	started.Reset(delay)
	return started
}
