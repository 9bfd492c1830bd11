package cli

import (
	"io"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"sync"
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
	o.hasProcessLog = isProcessLog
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
	if isServer {
		// A shell passes SIGHUP to its jobs when its terminal closes.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	redirectLibraryLogs(o.logQueue)
}

// newServerLogger returns the logger of a server, which also gets the errors of libraries. Each record in the format json
// has jsonAttributes. It requires startLogQueue.
func (o *globalOptions) newServerLogger(format string, level slog.Level, jsonAttributes ...any) (logger *slog.Logger, _ error) {
	switch handlerOptions := (&slog.HandlerOptions{Level: level}); format {
	case "text":
		logger = slog.New(slog.NewTextHandler(o.stderr, handlerOptions))
	case "json":
		logger = slog.New(slog.NewJSONHandler(o.stderr, handlerOptions)).With(jsonAttributes...)
	default:
		return nil, newUsageError("log-format is %q; it must be text or json", format)
	}
	if o.hasProcessLog {
		redirectLibraryLogs(&libraryLogWriter{logger: logger})
	}
	o.logQueue.SetDropReporter(func(droppedCount uint64) {
		logger.Error("dropped log lines that standard error did not accept", "line_count", droppedCount)
	})
	return logger, nil
}

// redirectLibraryLogs sends the errors of gRPC, and the lines of package log, which net/http uses, to output.
func redirectLibraryLogs(output io.Writer) {
	log.SetOutput(output)
	// The variable selects gRPC's own logger, for debugging.
	if os.Getenv("GRPC_GO_LOG_SEVERITY_LEVEL") == "" {
		grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, output))
	}
}

// maxLibraryRecordCount bounds the records of libraries in each minute, because a client can cause some of them.
const maxLibraryRecordCount = 10

// libraryLogWriter makes each line of a library a record of logger.
type libraryLogWriter struct {
	logger *slog.Logger

	mutex       sync.Mutex
	windowEnd   time.Time
	recordCount int
}

func (w *libraryLogWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now := time.Now(); now.After(w.windowEnd) {
		w.windowEnd, w.recordCount = now.Add(time.Minute), 0
	}
	if w.recordCount++; w.recordCount <= maxLibraryRecordCount {
		w.logger.Error("a library has reported an error", "error", strings.TrimSpace(string(line)))
	}
	return len(line), nil
}

// drainLogQueue must precede the exit of the process, which would discard the last records.
func (o *globalOptions) drainLogQueue() {
	if o.logQueue != nil {
		o.logQueue.WaitUntilDrained(logDrainTimeout)
	}
}
