package cli

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// startProgress prints format with the value of count to standard error at intervals, until stopProgress has returned.
func (o *globalOptions) startProgress(format string) (count *atomic.Int64, stopProgress func()) {
	count = new(atomic.Int64)
	stopped := make(chan struct{})
	var printer sync.WaitGroup
	printer.Go(func() {
		for ticks := time.Tick(scanProgressInterval); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
				fmt.Fprintf(o.stderr, format+"\n", count.Load())
			}
		}
	})
	return count, func() {
		close(stopped)
		printer.Wait()
	}
}
