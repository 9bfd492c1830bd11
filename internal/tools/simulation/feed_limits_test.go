package simulation

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/feed"
	"github.com/muralto/cutline/internal/platform/codec"
)

// buildResumeToken returns a token for all keys with partCount parts of different positions.
func buildResumeToken(c *Cluster, kind uint64, partCount int) []byte {
	token := codec.AppendInt([]byte{0}, c.GetTrueTime())
	for index := range partCount - 1 {
		start := binary.BigEndian.AppendUint16(nil, uint16(index))
		token = codec.AppendInt(codec.AppendBytes(append(token, 0), start), -1)
	}
	seed := xxh3.HashSeed(append([]byte(c.GetDirectory().ClusterID), 0, 0), kind)
	return binary.LittleEndian.AppendUint32(token, uint32(xxh3.HashSeed(token, seed)))
}

// readFirstErrors returns the error, or nil, of the first update of each of the watchCount watches of session.
func readFirstErrors(c *Cluster, session *feed.Session, watchCount int) map[uint64]*cutlinev1.Error {
	failures := map[uint64]*cutlinev1.Error{}
	for len(failures) < watchCount {
		c.requireSuccess(Await(c, func(done func(error)) {
			session.ReadNext(func(response *cutlinev1.WatchResponse, err error) {
				for _, update := range response.GetUpdates() {
					failures[update.Id] = update.Error
				}
				done(err)
			})
		}))
	}
	return failures
}

func TestFeedsRefuseTokenWithMorePartsThanCells(t *testing.T) {
	t.Parallel()
	const watchKind, changesKind = 1, 2
	c := StartCluster(t, Config{Seed: 1})
	hub := c.Nodes[0].GetRunning().Feeds
	for _, partCount := range []int{10, 8000} {
		session := hub.OpenSession()
		session.StartWatch(&cutlinev1.StartWatch{ResumeToken: buildResumeToken(c, watchKind, partCount)})
		changes := hub.OpenChanges(&cutlinev1.ChangesRequest{ResumeToken: buildResumeToken(c, changesKind, partCount)})
		changesErr := Await(c, func(done func(error)) {
			changes.ReadNext(func(_ *cutlinev1.ChangesResponse, err error) { done(err) })
		})
		for _, failure := range []*cutlinev1.Error{readFirstErrors(c, session, 1)[0], cutlinev1.FindError(changesErr)} {
			if partCount == 10 && failure != nil || partCount > 10 && !strings.Contains(failure.GetMessage(), "parts") {
				c.Failf("a token with %d parts got the error %v", partCount, failure)
			}
		}
		session.Close()
		changes.Close()
	}
}

func TestOnePrincipalCannotExhaustCursors(t *testing.T) {
	t.Parallel()
	// The bounds of these watches exceed the budget of a node, but their number does not.
	const watchCount = 64_000
	c := StartCluster(t, Config{Seed: 1})
	hub := c.Nodes[0].GetRunning().Feeds
	keys := &cutlinev1.KeyRange{
		Start: bytes.Repeat([]byte("a"), cutlinev1.MaxKeyBytes), End: bytes.Repeat([]byte("a"), cutlinev1.MaxKeyBytes+1),
	}
	request := new(cutlinev1.WatchRequest)
	for id := range uint64(watchCount) {
		request.Start = append(request.Start, &cutlinev1.StartWatch{Id: id, Range: keys})
	}
	large, samePrincipal, otherPrincipal := hub.OpenSessionAs(2), hub.OpenSessionAs(2), hub.OpenSessionAs(3)
	large.HandleRequest(request, func() {})
	samePrincipal.StartWatch(request.Start[0])
	otherPrincipal.StartWatch(request.Start[0])
	large.Close()
	samePrincipal.StartWatch(request.Start[1])
	failures := readFirstErrors(c, samePrincipal, 2)
	if failures[0].GetCode() != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED || failures[1] != nil {
		c.Failf("a watch got %v at the limit of its principal, and %v below it", failures[0], failures[1])
	}
	if failure := readFirstErrors(c, otherPrincipal, 1)[0]; failure != nil {
		c.Failf("the watch of another principal failed: %v", failure)
	}
}
