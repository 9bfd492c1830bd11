//go:build !linux

package pinning

import (
	"context"
	"log/slog"

	"github.com/muralto/cutline/internal/platform/executor"
)

// ManageLoops has no effect, because only Linux can bind a thread to a CPU.
func ManageLoops(context.Context, executor.LoopSet, int, *slog.Logger) {}
