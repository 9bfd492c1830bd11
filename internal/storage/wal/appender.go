package wal

import (
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

// maxLoopBatchBytes limits the time for which a batch occupies a loop to about 100 µs.
const maxLoopBatchBytes = 512 << 10

// asyncWriter is the part of filesystem.Ring that an Appender uses.
type asyncWriter interface {
	StartWrite(file filesystem.File, data []byte, offset int64) bool
	TakeResult() (hasEnded bool, err error)
	Close() error
}

// Appender appends to a Log on behalf of one event loop.
type Appender struct {
	log *Log
	// writer is nil if the loop leaves all batches to Config.Executor.
	writer asyncWriter
	// callbacks holds the done functions of durable calls. It requires log.mutex.
	callbacks      []func()
	spareCallbacks []func()
	callbackSignal *executor.Signal
}

// NewAppender returns the Appender of loop, which must be serial.
func (l *Log) NewAppender(loop executor.Executor) *Appender {
	a := l.newAppender(loop)
	if eventLoop, isEventLoop := loop.(*executor.EventLoop); isEventLoop {
		loop.Post(func() { a.openWriter(eventLoop) })
	}
	return a
}

func (l *Log) newAppender(loop executor.Executor) *Appender {
	a := &Appender{log: l}
	a.callbackSignal = executor.NewSignal(loop, a.runCallbacks)
	return a
}

func (a *Appender) openWriter(loop *executor.EventLoop) {
	writer, err := openRing(loop, a.handleResult)
	if err != nil {
		a.log.config.Logger.Info("a thread writes the WAL, because io_uring is unavailable", "reason", err)
		return
	}
	a.setWriter(writer)
}

func (a *Appender) setWriter(writer asyncWriter) {
	a.writer = writer
	a.log.mutex.Lock()
	defer a.log.mutex.Unlock()
	a.log.asyncWriters = append(a.log.asyncWriters, writer)
}

// Append is like Log.Append, but must be called on the loop, and done runs on the loop. It starts
// the write itself if it can, and allocates nothing.
func (a *Appender) Append(records []Record, done func()) {
	if isWriter := a.log.enqueueCall(a, records, done); isWriter {
		a.startBatch()
	}
}

// startBatch submits all queued calls as one batch, or passes the role of the writer to Config.Executor.
func (a *Appender) startBatch() {
	l := a.log
	if a.writer != nil {
		l.selectBatch(maxBatchBytes)
		if l.batch.encodedBytes <= maxLoopBatchBytes && l.writer.fitsInSegment(l.batch.encodedBytes) {
			l.encodeBatch()
			if l.writer.submitBatch(a.writer) {
				return
			}
		}
	}
	l.config.Executor.Post(l.flushTask)
}

// handleResult finishes the batch that startBatch has submitted, if its write has ended.
func (a *Appender) handleResult() {
	hasEnded, err := a.writer.TakeResult()
	if !hasEnded {
		return
	}
	if err != nil {
		a.log.recordFailure(err)
		return
	}
	a.log.finishBatch(a)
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
