package transport

import (
	"log/slog"
	"sync"
	"time"
)

const warningInterval = 5 * time.Second

// limitedLogger logs each distinct constant message at most once per
// warningInterval, so that retries cannot flood the log.
type limitedLogger struct {
	logger *slog.Logger

	mutex  sync.Mutex
	limits map[string]warningLimit
}

type warningLimit struct {
	loggedAt        time.Time
	suppressedCount int
}

func newLimitedLogger(logger *slog.Logger) *limitedLogger {
	return &limitedLogger{logger: logger, limits: make(map[string]warningLimit)}
}

func (l *limitedLogger) logWarning(message string, attributes ...any) {
	l.mutex.Lock()
	limit := l.limits[message]
	if time.Since(limit.loggedAt) < warningInterval {
		limit.suppressedCount++
		l.limits[message] = limit
		l.mutex.Unlock()
		return
	}
	l.limits[message] = warningLimit{loggedAt: time.Now()}
	l.mutex.Unlock()
	l.logger.Warn(message, append(attributes, "suppressed_count", limit.suppressedCount)...)
}
