package client

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// RevertOutcome is what a revert has done with one key.
type RevertOutcome = cutlinev1.RevertOutcome

// Revert describes the return of keys to an earlier state. Client.Revert advances it, so that a further call resumes.
type Revert struct {
	// Keys holds the keys that remain. The rows of etcd namespaces are skipped.
	Keys Range
	// The changes between To and From are undone, and a key that has been written since From is a conflict. The zero
	// From is the time of the call. To must not be LatestCut.
	From, To Snapshot
	// Principal, unless it is empty, selects the keys that this principal has written between the snapshots. That
	// needs their whole history, which a pin does not keep. A key that another principal has written too is a conflict.
	Principal string
	// IsDryRun reports the outcomes, and writes nothing.
	IsDryRun bool
}

// RevertEntry is the outcome for one key. Its Row is the state to restore.
type RevertEntry struct {
	Difference
	Outcome RevertOutcome
	// Revision is that of the write, or 0.
	Revision int64
}

// Revert gives each key that differs between the snapshots of job one conditional write, and passes the outcomes to
// report in key order. It is not atomic, not even for a key group. A conflict is no error. If report fails, the revert
// stops.
//
// Once a key may have been written, every error is ErrOutcomeUnknown. Call Revert with job again to do the rest. A key
// that was written but not yet reported before a failure is reported as unchanged.
func (c *Client) Revert(ctx context.Context, job *Revert, report func(RevertEntry) error) error {
	// Otherwise the retry of a stream whose first response is lost would select a later From.
	if err := c.ResolveRevert(ctx, job); err != nil {
		return err
	}
	run := revertRun{client: c, job: job, report: report}
	pins := c.newScanPins(readSettings{})
	defer pins.releasePins()
	pins.keepSnapshots(job.Keys, job.From.buildMessage(), job.To.buildMessage())
	err := readFromSource(ctx, c, c.selectRevertNode(ctx, job.Keys), run.newHandler(job.IsDryRun, run.reportEntries))
	if err == nil {
		err = run.reportErr
	}
	if err == nil || job.IsDryRun || run.effectiveAttemptCount == 0 {
		return err
	}
	detail := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"the revert has stopped at key %.200q: %v", job.Keys.Start, err)
	return &Error{Detail: detail, cause: ctx.Err()}
}

// selectRevertNode returns the leader of the first cell of keys, unless the gateway has a replica of that cell. A node
// in another region would pay a long round trip for every few thousand writes. The whole revert stays on one node,
// because a stream that is closed early may have written keys that it has not reported.
func (c *Client) selectRevertNode(ctx context.Context, keys Range) readPart {
	located := c.fetchLocations(ctx, keys, "")
	cells := located.GetCells()
	if len(cells) == 0 || len(cells[0].Endpoints) == 0 {
		return readPart{keys: keys}
	}
	address := c.replicaNodes.selectAddress([]string{cells[0].LeaderEndpoint}, c.getElapsed())
	return readPart{keys: keys, address: address, clusterID: located.ClusterId}
}

// ResolveRevert replaces the snapshots of job by cuts or times, and writes nothing. Revert does so itself. A caller
// that must resume after its own crash calls ResolveRevert first, and stores the result.
func (c *Client) ResolveRevert(ctx context.Context, job *Revert) error {
	if job.From.isResolved() && job.To.isResolved() {
		return nil
	}
	run := revertRun{client: c, job: job}
	return readStream(ctx, c, run.newHandler(true, run.resolveSnapshots))
}

// revertRun is one call of Client.Revert, across all its streams.
type revertRun struct {
	client    *Client
	job       *Revert
	report    func(RevertEntry) error
	reportErr error
	// effectiveAttemptCount counts the streams that may have written.
	effectiveAttemptCount int
	// responseCount is that of the current stream.
	responseCount int
}

type revertStream = grpc.ServerStreamingClient[cutlinev1.RevertResponse]

func (r *revertRun) newHandler(
	isDryRun bool, handleResponse func(*cutlinev1.RevertResponse) (isProgress, isLast bool),
) streamHandler[cutlinev1.RevertResponse] {
	openStream := func(ctx context.Context, channel *grpc.ClientConn, timeout time.Duration) (revertStream, error) {
		r.responseCount = 0
		stream, err := cutlinev1.NewRangesClient(channel).Revert(ctx, &cutlinev1.RevertRequest{
			Range: r.job.Keys.buildMessage(), From: r.job.From.buildMessage(), To: r.job.To.buildMessage(),
			Principal: r.job.Principal, DryRun: isDryRun, TimeoutMs: convertTimeout(timeout),
			AfterRevision: r.client.GetHighestRevision(),
		})
		if err != nil || isDryRun {
			return stream, err
		}
		r.effectiveAttemptCount++
		return writingStream{stream, r}, nil
	}
	return streamHandler[cutlinev1.RevertResponse]{open: openStream, handleResponse: handleResponse}
}

// writingStream is a stream that effectiveAttemptCount includes, until its node states that it has written nothing.
type writingStream struct {
	revertStream
	run *revertRun
}

func (s writingStream) Recv() (*cutlinev1.RevertResponse, error) {
	response, err := s.revertStream.Recv()
	failure := cutlinev1.FindError(err)
	isDefinite := failure != nil && failure.Code != cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	if isDefinite || status.Code(err) == codes.Unimplemented {
		s.run.effectiveAttemptCount--
	}
	return response, err
}

func (r *revertRun) resolveSnapshots(response *cutlinev1.RevertResponse) (isProgress, isLast bool) {
	r.job.From = convertSnapshot(response.From)
	r.job.To = convertSnapshot(response.To)
	return true, true
}

// reportEntries does not take the first response of a stream for progress, because a revert that fails at the same key
// each time would never end.
func (r *revertRun) reportEntries(response *cutlinev1.RevertResponse) (isProgress, isLast bool) {
	r.responseCount++
	for _, entry := range response.Entries {
		// A stream whose response was lost may have written a key that this one only reads.
		if revision := max(entry.Revision, entry.ReadAt); revision != 0 && !r.job.IsDryRun {
			r.client.observeRevision(revision)
			if r.client.ownWrites.noteWrite() {
				r.client.ownWrites.recordRange(keyspace.NewKeyRange(entry.Difference.GetKey()), revision)
			}
		}
		converted := RevertEntry{convertDifference(entry.Difference), entry.Outcome, entry.Revision}
		r.job.Keys.Start = converted.Key
		r.reportErr = r.report(converted)
		if r.reportErr != nil {
			return true, true
		}
	}
	if len(response.NextKey) > 0 {
		r.job.Keys.Start = string(response.NextKey)
	}
	return r.responseCount > 1, len(response.NextKey) == 0
}
