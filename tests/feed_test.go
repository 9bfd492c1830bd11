package tests

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// commandStream is a running command with JSON output.
type commandStream struct {
	t       *testing.T
	command *exec.Cmd
	decoder *json.Decoder
	stderr  bytes.Buffer
}

// listClientArguments returns the flags for JSON output from the named nodes and regions, or from all nodes.
func (c *testCluster) listClientArguments(names ...string) []string {
	return append(listTLSArguments(c.GetAdminFiles()), "--endpoints", strings.Join(c.ListEndpoints(names...), ","), "--output", "json")
}

func (c *testCluster) startStream(clientArguments []string, arguments ...string) *commandStream {
	arguments = slices.Concat(clientArguments, arguments)
	s := &commandStream{t: c.t, command: exec.CommandContext(newContext(c.t, waitTimeout), binaryPath, arguments...)}
	stdout, err := s.command.StdoutPipe()
	requireNoError(c.t, err)
	s.command.Stderr, s.decoder = &s.stderr, json.NewDecoder(stdout)
	s.decoder.UseNumber()
	requireNoError(c.t, s.command.Start())
	c.t.Cleanup(func() { _ = s.command.Wait() }) // The end of the test's context kills it.
	return s
}

// readLines returns the lines through the first that isLast accepts.
func (s *commandStream) readLines(isLast func(jsonObject) bool) (lines []jsonObject) {
	s.t.Helper()
	for len(lines) == 0 || !isLast(lines[len(lines)-1]) {
		var line jsonObject
		if err := s.decoder.Decode(&line); err != nil {
			s.t.Fatalf("%v after the lines %v: %v: %s", err, lines, s.command.Wait(), &s.stderr)
		}
		lines = append(lines, line)
	}
	return lines
}

func (s *commandStream) readThroughRevision(revision int64) []jsonObject {
	s.t.Helper()
	return s.readLines(func(line jsonObject) bool {
		return line["type"] == "progress" && getInteger(s.t, line, "revision") >= revision
	})
}

// interruptCommand requires exit code 0, and returns the token on standard error.
func (s *commandStream) interruptCommand() (resumeToken string) {
	s.t.Helper()
	requireNoError(s.t, s.command.Process.Signal(os.Interrupt))
	requireNoError(s.t, s.command.Wait())
	_, resumeToken, _ = strings.Cut(s.stderr.String(), "--resume-token ")
	return strings.TrimSpace(resumeToken)
}

func selectChanges(lines []jsonObject) []jsonObject {
	return slices.DeleteFunc(slices.Clone(lines), func(line jsonObject) bool { return line["key"] == nil && line["key_base64"] == nil })
}

func TestFeedCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	ctx := t.Context()
	first, err := c.client.GetLatestCut(ctx)
	requireNoError(t, err)
	live := c.startStream(c.listClientArguments(), "changes", "", "--from-cut", fmt.Sprint(first.Number))
	watch := c.startStream(c.listClientArguments(), "watch", "", "--ordered")
	watch.readThroughRevision(0)

	var expected []string
	var revision int64
	for _, key := range []string{"z", "a", "\xff\x1b", "z"} {
		revision, err = c.client.Put(ctx, key, []byte("value"))
		requireNoError(t, err)
		expected = append(expected, fmt.Sprint("put value ", revision))
	}
	revision, err = c.client.Delete(ctx, "z")
	requireNoError(t, err)
	expected = append(expected, fmt.Sprint("delete  ", revision))
	last, err := c.client.FindCut(ctx, revision)
	requireNoError(t, err)
	requireChanges := func(description string, lines []jsonObject, expected ...string) {
		t.Helper()
		var actual []string
		for _, line := range selectChanges(lines) {
			actual = append(actual, fmt.Sprint(line["type"], " ", line["value"], " ", getInteger(t, line, "revision")))
			getField[string](t, line, "principal")
		}
		// A cut may omit an earlier write to a slower cell, so its order can differ.
		if description == "changes" {
			slices.Sort(actual)
			expected = slices.Sorted(slices.Values(expected))
		}
		requireEqual(t, description, strings.Join(actual, ","), strings.Join(expected, ","))
	}
	requireChanges("watch", watch.readThroughRevision(revision), expected...)
	requireChanges("history", c.runCommand("history", "z").parseLines(t), expected[0], expected[3], expected[4])

	bounds := []string{"changes", "", "--from-cut", fmt.Sprint(first.Number), "--to-cut", fmt.Sprint(last.Number)}
	lines := c.runCommand(bounds...).parseLines(t)
	requireChanges("changes", lines, expected...)
	nextCut := int64(first.Number) + 1
	for _, line := range lines {
		if requireEqual(t, "the cut of a line", getInteger(t, line, "cut"), nextCut); line["type"] == "end_of_cut" {
			nextCut++
		}
	}
	requireEqual(t, "the cut after the last marker", nextCut, int64(last.Number)+1)
	liveLines := live.readLines(func(line jsonObject) bool {
		return line["type"] == "end_of_cut" && getInteger(t, line, "cut") == nextCut-1
	})
	requireEqual(t, "the live feed", fmt.Sprint(liveLines), fmt.Sprint(lines))
	for _, name := range c.listNames() {
		requireEqual(t, "the feed of "+name, fmt.Sprint(c.runCommand(append(bounds, "--replica", name)...).parseLines(t)), fmt.Sprint(lines))
	}
	if text := c.runCommand(append(bounds, "--output", "text")...).requireExitCode(t, 0).stdout; !strings.Contains(text, `"\xff\x1b"`) {
		t.Fatalf("the text %q lacks the escaped key", text)
	}

	token := live.interruptCommand()
	revision, err = c.client.Put(ctx, "later", []byte("value"))
	requireNoError(t, err)
	last, err = c.client.FindCut(ctx, revision)
	requireNoError(t, err)
	resumed := c.runCommand("changes", "", "--resume-token", token, "--to-cut", fmt.Sprint(last.Number), "--skip-empty-cuts").parseLines(t)
	requireChanges("the resumed feed", resumed, fmt.Sprint("put value ", revision))
	requireEqual(t, "the number of lines without empty cuts", len(resumed), 2)

	c.runCommand("history", "absent").requireExitCode(t, 3)
	for _, arguments := range [][]string{
		{"changes", "other/", "--resume-token", token}, {"watch", "", "--resume-token", token}, {"watch", "", "--resume-token", "?"},
		{"changes", "", "--from-cut", "5", "--to-cut", "4"}, {"changes", "", "--from-cut", "-1"}, {"history", ""},
		{"watch", "", "--from-revision", fmt.Sprint(time.Now().UnixNano())}, {"watch", "", "--replica", "absent"},
	} {
		c.runCommand(arguments...).requireExitCode(t, 2)
	}
}

func TestFeedsExpireWithExitCode7(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{Plan: provision.Plan{Retention: 2 * time.Second}})
	revision, err := c.client.Put(t.Context(), "key", []byte("old"))
	requireNoError(t, err)
	cut, err := c.client.WaitForCut(t.Context(), "key", revision)
	requireNoError(t, err)
	lastRevision, err := c.client.Put(t.Context(), "key", []byte("new"))
	requireNoError(t, err)
	for _, name := range c.listNames() {
		waitUntil(t, "the second write is below the floor", func() error {
			if _, err := c.client.Get(t.Context(), "key", client.AtSnapshot(client.AsOf(lastRevision)), client.FromReplica(name)); !errors.Is(err, client.ErrExpired) {
				return fmt.Errorf("the read ended with %w", err)
			}
			return nil
		})
	}
	c.runCommand("changes", "", "--from-cut", fmt.Sprint(cut.Number)).requireExitCode(t, 7)
	c.runCommand("watch", "key", "--from-revision", fmt.Sprint(revision)).requireExitCode(t, 7)
	requireEqual(t, "the retained value", getField[string](t, c.runCommand("history", "key").parseObject(t), "value"), "new")
}

// requireCounts reads feed until it has the values 1 to count of each of keyCount keys, in order.
func requireCounts(feed iter.Seq2[[]client.Change, error], keyCount, count int) error {
	counts, remainingCount := map[string]int{}, keyCount*count
	for changes, err := range feed {
		if err != nil {
			return err
		}
		for _, change := range changes {
			if counts[change.Key]++; strings.TrimSpace(string(change.Value)) != fmt.Sprint(counts[change.Key]) {
				return fmt.Errorf("change %d of key %q has the value %.20q", counts[change.Key], change.Key, change.Value)
			}
		}
		if remainingCount -= len(changes); remainingCount <= 0 {
			return nil
		}
	}
	return io.ErrUnexpectedEOF
}

func watchChanges(ctx context.Context, store *client.Client, keys client.Range, after int64, beforeUpdate func()) iter.Seq2[[]client.Change, error] {
	return func(yield func([]client.Change, error) bool) {
		for update, err := range store.Watch(ctx, keys, client.WatchOptions{FromRevision: &after}) {
			if beforeUpdate(); !yield(update.Changes, err) {
				return
			}
		}
	}
}

func TestFeedsResumeAcrossNodeFailures(t *testing.T) {
	t.Parallel()
	const watchCount, roundCount = 300, 7
	c := startCluster(t, devcluster.Config{})
	ctx, prefixes, store := newContext(t, 2*waitTimeout), c.listPrefixes(""), c.newClient()
	first, err := c.client.GetLatestCut(ctx)
	requireNoError(t, err)
	formatKey := func(index int) string { return fmt.Sprintf("%s%03d/", prefixes[index%len(prefixes)], index) }
	var readers errgroup.Group
	for index := range watchCount {
		readers.Go(func() error {
			return requireCounts(watchChanges(ctx, store, client.Prefix(formatKey(index)), first.Watermark, func() {}), 1, roundCount)
		})
	}
	readers.Go(func() error {
		return requireCounts(func(yield func([]client.Change, error) bool) {
			for batch, err := range store.Changes(ctx, client.Range{}, client.ChangesOptions{FromCut: &first.Number}) {
				if !yield(batch.Changes, err) {
					return
				}
			}
		}, watchCount, roundCount)
	})
	for round := range roundCount {
		var writers errgroup.Group
		for index := range watchCount {
			writers.Go(func() error {
				_, _, err := c.client.Increment(ctx, formatKey(index), 1)
				return err
			})
		}
		// Each node fails in turn, so the feeds lose theirs at least once.
		if name := c.listNames()[round/2%replicaCount]; round%2 == 1 {
			c.killNodes(name)
			requireNoError(t, writers.Wait())
			c.restartNodes(name)
			c.waitUntilReplicated()
		}
		requireNoError(t, writers.Wait())
	}
	requireNoError(t, readers.Wait())
}

func TestSlowWatchDelaysNoOtherAndMissesNothing(t *testing.T) {
	t.Parallel()
	const writeCount = 100
	c := startCluster(t, devcluster.Config{})
	ctx, store, isResumed := newContext(t, waitTimeout), c.newClient(), make(chan struct{})
	var slow, fast errgroup.Group
	var hasStalled atomic.Bool
	slow.Go(func() error {
		return requireCounts(watchChanges(ctx, store, client.Prefix("key"), 0, func() { hasStalled.Store(true); <-isResumed }), 1, writeCount)
	})
	fast.Go(func() error {
		return requireCounts(watchChanges(ctx, store, client.Prefix("key"), 0, func() {}), 1, writeCount)
	})
	// The values exceed every buffer between the node and the slow watch.
	for index := range writeCount {
		_, err := c.client.Put(ctx, "key", fmt.Appendf(nil, "%*d", 256<<10, index+1))
		requireNoError(t, err)
	}
	err := fast.Wait()
	close(isResumed)
	requireNoError(t, errors.Join(err, slow.Wait()))
	requireEqual(t, "whether the slow watch has stalled", hasStalled.Load(), true)
}

func TestUnreadWatchStreamFailsExplicitly(t *testing.T) {
	t.Parallel()
	if *usesTLS {
		t.Skip("the test dials without TLS")
	}
	c := startCluster(t, devcluster.Config{})
	ctx := newContext(t, waitTimeout)
	channel, err := grpc.NewClient(c.ListEndpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithInitialWindowSize(64<<10))
	requireNoError(t, err)
	defer channel.Close() //nolint:errcheck // the stream has ended
	stream, err := cutlinev1.NewFeedClient(channel).Watch(ctx)
	requireNoError(t, err)
	requireNoError(t, stream.Send(&cutlinev1.WatchRequest{Start: []*cutlinev1.StartWatch{{FromRevision: new(int64)}}}))
	requireNoError(t, stream.CloseSend())
	for index := range 8 {
		_, err := c.client.Put(ctx, "key", fmt.Appendf(nil, "%*d", 512<<10, index+1))
		requireNoError(t, err)
	}
	c.waitForSeries(c.listNames()[0], "cutline_feed_slow_consumers_total", isPositive)
	var token []byte
	var changes []client.Change
	for err == nil {
		var response *cutlinev1.WatchResponse
		response, err = stream.Recv()
		for _, update := range response.GetUpdates() {
			for token = update.ResumeToken; len(update.Changes) > 0; update.Changes = update.Changes[1:] {
				changes = append(changes, client.Change{Row: client.Row{Key: "key", Value: update.Changes[0].Value}})
			}
		}
	}
	requireEqual(t, "the error code", cutlinev1.FindError(err).GetCode(), cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED)
	requireNoError(t, requireCounts(func(yield func([]client.Change, error) bool) {
		for update, err := range c.client.Watch(ctx, client.Range{}, client.WatchOptions{ResumeToken: token}) {
			if changes = append(changes, update.Changes...); !yield(changes, err) {
				return
			}
			changes = nil
		}
	}, 1, 8))
}
