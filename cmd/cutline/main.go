// Command cutline is the server and the command line client of Cutline.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/muralto/cutline/internal/cli"
)

func main() {
	// By default a panic or a fatal error exits 2, which here means invalid usage, and which systemd does not restart.
	debug.SetTraceback("crash")
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal stops the command gracefully; a second one kills the process.
	context.AfterFunc(ctx, stopSignals)
	os.Exit(cli.RunCommand(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
