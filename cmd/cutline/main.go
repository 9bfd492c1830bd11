// Command cutline is the server and the command line client of Cutline.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/muralto/cutline/internal/cli"
)

func main() {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal stops the command gracefully; a second one kills the process.
	context.AfterFunc(ctx, stopSignals)
	os.Exit(cli.RunCommand(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
