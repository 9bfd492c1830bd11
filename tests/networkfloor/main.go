//go:build linux

// Command networkfloor measures what the machines of one region allow. It moves the messages
// of control-plane.json along the path of a request, and syncs each write on three servers,
// but has no keys, consensus, encryption or history. tests/benchmarks/README.md describes its use.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"
)

type options struct {
	servers                    []string
	serverIndex                int
	generatorCount             int
	connectionsPerServer       int
	rate                       float64
	startAt                    time.Time
	interval, warmup, duration time.Duration
	directory                  string
}

func main() {
	var settings options
	servers := flag.String("servers", "", "`HOST:PORT,...` of all servers")
	startSeconds := flag.Int64("start-at", 0, "start of the warm-up in Unix seconds, the same for all processes")
	flag.IntVar(&settings.serverIndex, "server-index", -1, "index of this process in -servers; without it, the process is a generator")
	flag.IntVar(&settings.generatorCount, "generators", 1, "number of generators")
	flag.IntVar(&settings.connectionsPerServer, "connections", 28, "connections of all generators to one server")
	flag.Float64Var(&settings.rate, "rate", 160_000, "requests/s of all generators to one server")
	flag.DurationVar(&settings.interval, "interval", time.Millisecond, "time between the rounds in which a process reads and writes its sockets")
	flag.DurationVar(&settings.warmup, "warmup", 2*time.Second, "time before the measurement")
	flag.DurationVar(&settings.duration, "duration", 10*time.Second, "measured time")
	flag.StringVar(&settings.directory, "dir", os.TempDir(), "directory for the log of a server")
	flag.Parse()
	settings.servers, settings.startAt = strings.Split(*servers, ","), time.Unix(*startSeconds, 0)
	var err error
	switch {
	case len(settings.servers) < replicaCount || len(settings.servers) > maxServerCount || settings.serverIndex >= len(settings.servers):
		err = fmt.Errorf("-servers must have %d to %d addresses, and more than -server-index", replicaCount, maxServerCount)
	case time.Until(settings.startAt) <= 0 || settings.generatorCount < 1 || settings.rate <= 0:
		err = errors.New("-start-at must be in the future, and -generators and -rate above 0")
	case settings.serverIndex < 0:
		err = runGenerator(&settings)
	default:
		err = runServer(&settings)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "networkfloor:", err)
		os.Exit(1)
	}
}

// runRounds calls runRound once per interval, from the start until a second after the
// measured time, so that the last requests are answered.
func (o *options) runRounds(runRound func(elapsed time.Duration)) {
	time.Sleep(time.Until(o.startAt))
	for elapsed := time.Duration(0); elapsed < o.warmup+o.duration+time.Second; elapsed = time.Since(o.startAt) {
		runRound(elapsed)
		sleepPrecisely(elapsed + o.interval - time.Since(o.startAt))
	}
}
