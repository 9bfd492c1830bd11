package cli

import (
	"io"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"google.golang.org/grpc/grpclog"

	"github.com/muralto/cutline/internal/platform/logqueue"
)

// logDrainTimeout bounds the delay of an exit by a log that is not read.
const logDrainTimeout = 2 * time.Second

// startLogQueue makes a long-running command independent of the reader of its standard error.
func (o *globalOptions) startLogQueue(isServer bool) {
	isProcessLog := o.stderr == io.Writer(os.Stderr)
	if isProcessLog && isServer {
		// A log that can block a crash is better than no node.
		if logOutput, err := unblockCrashOutput(); err == nil {
			o.stderr = logOutput
		}
	}
	o.logQueue = logqueue.NewWriter(o.stderr)
	o.stderr = o.logQueue
	if !isProcessLog {
		return
	}
	// By default, the Go runtime ends a process that writes to a closed standard error.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	log.SetOutput(o.logQueue)
	// The variable selects gRPC's own logger, for debugging.
	if os.Getenv("GRPC_GO_LOG_SEVERITY_LEVEL") == "" {
		grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, o.logQueue))
	}
}

// drainLogQueue must precede the exit of the process, which would discard the last records.
func (o *globalOptions) drainLogQueue() {
	if o.logQueue != nil {
		o.logQueue.WaitUntilDrained(logDrainTimeout)
	}
}
