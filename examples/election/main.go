// Command election is one candidate of a leader election. Start `cutline dev`, run several candidates, and
// then kill or pause the leader:
//
//	go run ./examples/election -name a
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"strings"
	"time"

	"github.com/muralto/cutline/client"
)

const (
	leaderKey = "election/scheduler"
	roundKey  = "scheduler/round"
)

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:7400", "client addresses of nodes, separated by commas")
	name := flag.String("name", "candidate", "the name of this candidate")
	ttl := flag.Duration("ttl", 5*time.Second, "how long a silent leader keeps its role")
	flag.Parse()
	store, err := client.New(client.Config{Endpoints: strings.Split(*endpoints, ","), ClusterID: os.Getenv("CUTLINE_CLUSTER_ID")})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = store.Close() }()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	for {
		log.Printf("%s is a candidate", *name)
		log.Printf("%s is not the leader: %v", *name, serveTerm(ctx, store, *name, *ttl))
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
	}
}

// serveTerm waits until this process is the leader, and works until it no longer is.
func serveTerm(ctx context.Context, store *client.Client, name string, ttl time.Duration) (err error) {
	lock, err := store.AcquireLock(ctx, leaderKey, []byte(name), ttl)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close(context.WithoutCancel(ctx))) }()
	log.Printf("%s is the leader, with token %d", name, lock.Token.Revision)
	for {
		// After a pause of this process, the fence refuses the write if another leader exists.
		round, _, err := store.Increment(ctx, roundKey, 1, client.WithFence(lock.Token))
		if err != nil {
			return err
		}
		log.Printf("%s has scheduled round %d", name, round)
		select {
		case <-time.After(time.Second):
		case <-lock.GetContext().Done():
			return context.Cause(lock.GetContext())
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
