package tests

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/muralto/cutline/client"
)

// The conformance programs of all languages use these values; see README.md.
const (
	conformanceTimeout = 50 * time.Second
	conformanceLockTTL = 2 * time.Second
	placementPrefix    = "placement/"
	placementCountKey  = placementPrefix + "count"
	placementVMPrefix  = placementPrefix + "vm/"
)

// maxCallerResponseBytes limits each connection of a program. It ends the second scan of a connection 1.25 MiB
// into the 1.5 MiB of padding rows, which is after its first page.
const maxCallerResponseBytes = 2816 << 10

// conformanceProgram is a client in one language, with its own paths to the nodes.
type conformanceProgram struct {
	name string
	// command lacks the last argument, the address of the proxy. It is nil for Go, which needs no proxy.
	command    []string
	nodeRelays []*relay
	proxy      *proxyProcess
	// callerRelays carry the calls of the program: to the proxy, or for Go to the nodes.
	callerRelays []*relay
}

func (c *testCluster) newConformanceProgram(name string, command []string) *conformanceProgram {
	p := &conformanceProgram{name: name, command: command}
	maxNodeResponseBytes := int64(math.MaxInt64)
	if command == nil {
		maxNodeResponseBytes = maxCallerResponseBytes
	}
	for _, endpoint := range c.ListEndpoints() {
		p.nodeRelays = append(p.nodeRelays, startRelay(c.t, "tcp", "127.0.0.1:0", endpoint, maxNodeResponseBytes))
	}
	p.callerRelays = p.nodeRelays
	if command != nil {
		p.proxy = launchProxy(c.t, p.listEndpoints(), c.GetAdminFiles())
		p.callerRelays = []*relay{startRelay(c.t, "unix", p.proxy.socketPath+".relay", p.proxy.socketPath, maxCallerResponseBytes)}
	}
	return p
}

func (p *conformanceProgram) listEndpoints() (endpoints []string) {
	for _, nodeRelay := range p.nodeRelays {
		endpoints = append(endpoints, nodeRelay.listener.Addr().String())
	}
	return endpoints
}

// conformanceSession is one run of a program, which executes one command at a time.
type conformanceSession struct {
	name     string
	commands io.Writer
	answers  *bufio.Scanner
}

func (c *testCluster) startSession(p *conformanceProgram) *conformanceSession {
	commandReader, commandWriter, err := os.Pipe()
	requireNoError(c.t, err)
	answerReader, answerWriter, err := os.Pipe()
	requireNoError(c.t, err)
	var waitForExit func()
	if p.command == nil {
		store, err := client.New(client.Config{Endpoints: p.listEndpoints(), Timeout: conformanceTimeout, TLS: c.GetAdminFiles()})
		requireNoError(c.t, err)
		exited := make(chan struct{})
		waitForExit = func() { <-exited }
		go func() {
			defer close(exited)
			program := goProgram{store: store, answers: answerWriter}
			if err := program.runCommands(c.t.Context(), commandReader); err != nil && c.t.Context().Err() == nil {
				c.t.Errorf("the Go program has failed: %v", err)
			}
			_ = errors.Join(store.Close(), commandReader.Close(), answerWriter.Close())
		}()
	} else {
		command := exec.CommandContext(c.t.Context(), p.command[0], p.command[1:]...)
		command.Args = append(command.Args, "unix:"+p.callerRelays[0].listener.Addr().String())
		command.Dir, command.Stdin, command.Stdout, command.Stderr = c.directory, commandReader, answerWriter, c.t.Output()
		requireNoError(c.t, errors.Join(command.Start(), commandReader.Close(), answerWriter.Close()))
		waitForExit = func() { _ = command.Wait() }
	}
	c.t.Cleanup(func() {
		_ = errors.Join(commandWriter.Close(), answerReader.Close())
		waitForExit()
	})
	return &conformanceSession{name: p.name, commands: commandWriter, answers: bufio.NewScanner(answerReader)}
}

// runCommand returns the first line of the answer.
func (s *conformanceSession) runCommand(command string) (string, error) {
	if _, err := fmt.Fprintln(s.commands, command); err != nil || !s.answers.Scan() {
		return "", fmt.Errorf("%s has exited without an answer to %q", s.name, command)
	}
	return s.answers.Text(), nil
}

// readIntegers stores the fields of the answer to command in targets, which have the type *int64.
func (s *conformanceSession) readIntegers(command string, targets ...any) error {
	answer, err := s.runCommand(command)
	if err != nil {
		return err
	}
	if _, err := fmt.Sscanln(answer, targets...); err != nil {
		return fmt.Errorf("%s has answered %q with %q; expected %d integers", s.name, command, answer, len(targets))
	}
	return nil
}

// goProgram is the conformance program on the Go client.
type goProgram struct {
	store   *client.Client
	answers io.Writer
	lock    *client.Lock
}

func (p *goProgram) runCommands(ctx context.Context, commands io.Reader) error {
	for lines := bufio.NewScanner(commands); lines.Scan(); {
		verb, argument, _ := strings.Cut(lines.Text(), " ")
		answer, err := p.runCommand(ctx, verb, argument)
		if err != nil {
			return fmt.Errorf("%s: %w", lines.Text(), err)
		}
		_, _ = fmt.Fprintln(p.answers, answer)
	}
	return nil
}

func (p *goProgram) runCommand(ctx context.Context, verb, argument string) (string, error) {
	switch verb {
	case "increment":
		value, _, err := p.store.Increment(ctx, argument, 1)
		return fmt.Sprint(value), err
	case "place":
		operations := []client.Op{client.OpIncrement(placementCountKey, 1), client.OpPut(placementVMPrefix+argument, nil)}
		result, err := p.store.Txn(ctx, client.Txn{Then: operations})
		if err != nil {
			return "", err
		}
		return fmt.Sprint(result.Results[0].Counter, result.Revision), nil
	case "bill":
		return p.computeBill(ctx)
	case "watch":
		return "", p.printWrites(ctx)
	case "lock":
		return p.acquireLock(ctx, argument)
	case "write":
		return p.writeToken(ctx, argument)
	case "unlock":
		_ = p.lock.Close(ctx) // The lease may have expired.
		return "unlocked", nil
	}
	return "", errors.New("unknown command")
}

func (p *goProgram) computeBill(ctx context.Context) (string, error) {
	count, rowCount := "0", 0
	for row, err := range p.store.Scan(ctx, client.Prefix(placementPrefix), client.LatestCut()) {
		if err != nil {
			return "", err
		}
		if rowCount++; row.Key == placementCountKey {
			count = string(row.Value)
		}
	}
	return fmt.Sprintf("%s %d", count, rowCount), nil
}

func (p *goProgram) printWrites(ctx context.Context) error {
	for update, err := range p.store.Watch(ctx, client.Prefix(placementPrefix), client.WatchOptions{FromRevision: new(int64(0))}) {
		if err != nil {
			return err
		}
		for _, change := range update.Changes {
			_, _ = fmt.Fprintln(p.answers, change.Key, change.Revision)
		}
	}
	return errors.New("the watch has ended")
}

func (p *goProgram) acquireLock(ctx context.Context, key string) (_ string, err error) {
	for {
		if p.lock, err = p.store.AcquireLock(ctx, key, nil, conformanceLockTTL); err == nil {
			return fmt.Sprint(p.lock.Token.Revision), nil
		}
		// AcquireLock leaves these two to its caller.
		if ctx.Err() != nil || !errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrOutcomeUnknown) {
			return "", err
		}
	}
}

func (p *goProgram) writeToken(ctx context.Context, key string) (string, error) {
	revision, err := p.store.Put(ctx, key, strconv.AppendInt(nil, p.lock.Token.Revision, 10), client.WithFence(p.lock.Token))
	switch {
	case errors.Is(err, client.ErrConditionFailed):
		return "fenced", nil
	case errors.Is(err, client.ErrOutcomeUnknown):
		return "unknown", nil
	}
	return fmt.Sprint(revision), err
}
