package cutlog

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// BenchmarkFindOldCut looks up cuts of 2,400 ranges in files on a simulated disk.
func BenchmarkFindOldCut(b *testing.B) {
	const rangeCount, cutCount, interval = 2400, 16_000, 5000
	scheduler, random := environment.NewScheduler(1), rand.New(rand.NewPCG(1, 0))
	machine := environment.NewNetwork(scheduler).AddMachine("node")
	process := machine.StartProcess()
	store, err := checkpoint.Create(process.GetFileSystem(), storePath, checkpoint.Manifest{})
	if err != nil {
		b.Fatal(err)
	}
	positions := cut.Positions{Starts: [][]byte{nil}, Values: make([]int64, rangeCount)}
	for index := 1; index < rangeCount; index++ {
		positions.Starts = append(positions.Starts, fmt.Appendf(nil, "r%02d/vm/tenant-%08d/", index/400, index))
	}
	workers := process.NewExecutor("workers", 1)
	log, err := Open(Config{Store: store, Loop: workers, FlushWorkers: workers, ReadWorkers: workers}, 0, cut.New(0, 0, positions))
	if err != nil {
		b.Fatal(err)
	}
	for number := range uint64(cutCount) {
		// Positions are multiples of the interval, and up to two intervals behind.
		positions = positions.Clone()
		for index, position := range positions.Values {
			positions.Values[index] = max(position, (int64(number)+10-random.Int64N(3))*interval)
		}
		if log.Append(cut.New(number+1, (int64(number)+10)*interval, positions)); number%4000 == 3999 {
			log.Checkpoint(checkpoint.Metadata{}, func() []byte { return nil }, func(error) {})
			scheduler.RunFor(time.Second)
		}
	}
	for _, distinctCount := range []uint64{1, cutCount - 1000} {
		b.Run(fmt.Sprint("distinct=", distinctCount), func(b *testing.B) {
			for b.Loop() {
				var found *cut.Cut
				number := 200 + random.Uint64N(distinctCount)
				log.Find(cut.Query{MinNumber: number}, func(result *cut.Cut, _ error) { found = result })
				if !scheduler.RunUntil(time.Second, func() bool { return found != nil }) || found.Number != number {
					b.Fatalf("cut %d was not found", number)
				}
			}
			b.ReportMetric(float64(machine.GetDisk().GetUsedBytes())/cutCount, "disk-bytes/cut")
		})
	}
}
