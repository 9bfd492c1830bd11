package wal

import "github.com/muralto/cutline/internal/platform/executor"

// Appender appends to a Log on behalf of one event loop.
type Appender struct {
	log  *Log
	loop executor.Executor
}

// NewAppender returns the Appender of loop.
func (l *Log) NewAppender(loop executor.Executor) *Appender { return &Appender{log: l, loop: loop} }

// Append is like Log.Append, but must be called on the loop, and done runs on the loop.
func (a *Appender) Append(records []Record, done func()) {
	a.log.Append(records, func() {
		if done != nil {
			a.loop.Post(done)
		}
	})
}
