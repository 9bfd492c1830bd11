package wal

import "github.com/muralto/cutline/internal/platform/executor"

// Appender appends to a Log on behalf of one event loop.
type Appender struct {
	log *Log
	// callbacks holds the done functions of durable calls. It requires log.mutex.
	callbacks      []func()
	spareCallbacks []func()
	callbackSignal *executor.Signal
}

// NewAppender returns the Appender of loop, which must be serial.
func (l *Log) NewAppender(loop executor.Executor) *Appender {
	a := &Appender{log: l}
	a.callbackSignal = executor.NewSignal(loop, a.runCallbacks)
	return a
}

// Append is like Log.Append, but done runs on the loop. It allocates nothing.
func (a *Appender) Append(records []Record, done func()) {
	if needsFlush := a.log.enqueueCall(a, records, done); needsFlush {
		a.log.config.Executor.Post(a.log.flushTask)
	}
}

func (a *Appender) runCallbacks() {
	l := a.log
	l.mutex.Lock()
	callbacks := a.callbacks
	a.callbacks = a.spareCallbacks
	l.mutex.Unlock()
	for _, done := range callbacks {
		if !l.hasFailed.Load() {
			done()
		}
	}
	clear(callbacks)
	a.spareCallbacks = callbacks[:0]
}
