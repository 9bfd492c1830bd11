// Package flow holds the decisions of flow control: when a peer counts as silent, how fast
// background work runs, which requests are admitted and which nodes are slow.
//
// It performs no I/O, starts no goroutine and reads no clock. Callers pass measurements and the
// time, so the server, the client and the simulation share it. docs/flow-control.md describes the
// behaviour.
package flow
