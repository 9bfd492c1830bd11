// Package clientenv defines what the simulation gives a Go client in place of the operating system.
package clientenv

import (
	"math/rand/v2"
	"time"

	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/executor"
)

// Environment supplies the concurrency, time, randomness and connections of one client.
type Environment struct {
	// Loop runs the timers and the connections. Only code on it may call the client.
	Loop executor.Loop
	// GetElapsed reads a monotonic clock that is above 0.
	GetElapsed func() time.Duration
	Random     *rand.Rand
	// Dial returns a connection to address at once. A failure to connect appears as the end of the stream.
	Dial func(address string) socket.Stream
}
