package wal

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
)

func TestConcurrentLoopsOnRealFileSystem(t *testing.T) {
	var executors executor.Goroutines
	log, config := createRealLog(t, &executors, 256<<10)
	expected := groupRecords{}
	var loops sync.WaitGroup
	for group := range directory.GroupID(3) {
		random := rand.New(rand.NewPCG(uint64(group), 0))
		records := make([]Record, 300)
		for index := range records {
			payload := codec.AppendUint(make([]byte, random.IntN(10_000)), random.Uint64())
			records[index] = Record{Group: group, IsBase: index%100 == 0, Payload: payload}
		}
		expected[group] = records[200:]
		loop := executors.NewLoop(fmt.Sprint("loop", group))
		appender := log.NewAppender(loop)
		var appendNext func()
		appendNext = func() {
			if len(records) == 0 {
				loops.Done()
				return
			}
			appender.Append(records[:1], appendNext)
			records = records[1:]
		}
		loops.Add(1)
		loop.Post(appendNext)
	}
	loops.Wait()
	executors.Stop()
	verifyRealLog(t, log, config, expected)
}

func TestAppenderDoesNotAllocate(t *testing.T) {
	var executors executor.Goroutines
	log, config := createRealLog(t, &executors, 1<<20)
	records := []Record{{IsBase: true, Payload: make([]byte, 1000)}}
	appendAndWait := newSynchronousAppend(log, executors.NewLoop("loop"), records)
	if count := testing.AllocsPerRun(100, appendAndWait); count != 0 {
		t.Errorf("an append allocates %v times, expected 0", count)
	}
	executors.Stop()
	verifyRealLog(t, log, config, groupRecords{0: records})
}

// newSynchronousAppend returns a function that appends records on loop and waits until they are durable.
func newSynchronousAppend(log *Log, loop executor.Executor, records []Record) func() {
	appender := log.NewAppender(loop)
	durable := make(chan struct{}, 1)
	done := func() { durable <- struct{}{} }
	appendRecords := func() { appender.Append(records, done) }
	return func() {
		loop.Post(appendRecords)
		<-durable
	}
}
